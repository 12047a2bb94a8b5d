// Package bake decides whether a new version behaves worse than the one that it
// replaces. It has no I/O.
//
// Each router samples its own site's engines with a [Recorder], and sends the
// samples with its renewals. The leader passes all routers' latest samples to
// [Compare]. The routers hold all samples, so a new leader has them after one renewal.
//
// A bake passes only on completed answers: a lack of samples is no evidence.
//
// The unit of observation is a bucket of clients, not a request, so that one busy
// client has one vote. Only what an engine did is sampled: queueing, refusals and
// lost connections say nothing about a version.
//
// # Signals
//
// Client IDs hash into 509 buckets, and requests without one into 128 for each router. A bucket's vote on a failure is
// that failure's share of its last 16 or so attempts. These are regressions:
//
//   - For 2 s, a share of an engine's 4xx, of its 5xx or timeouts, of crashes, or of streams that are silent for 5 s,
//     that is 2 percentage points higher than at twice the old version's odds. Without client IDs, 4xx count only if
//     the accepted rate has also halved.
//   - For 10 s, such a share of requests without output: those that their clients left after 1 s of silence, or that
//     have waited 10 s and 2.5 times the old 99th percentile.
//   - For 10 s, most first tokens or token intervals at 2.5 times the old third quartile, and 1 s or 10 ms above it.
//
// A regression needs p < 0.00001, and p < 0.001 without any one site if three have samples. It is suspected at p < 0.01
// for a latency, and p < 0.2 for a failure among five or more clients. If the old version had no traffic, each failure
// share may be 2%. If it had none, or mostly failed, latencies are not compared.
//
// A pass needs no suspicion, and complete answers for 5 buckets and half of those without a failure. A stream that its
// client leaves after 8 tokens, while they still arrive, counts as complete.
package bake
