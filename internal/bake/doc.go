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
package bake
