// Package health judges an engine by the progress of its requests. Engines' own
// health checks do not: vLLM's passes while it hangs, and SGLang's blocks during
// a long prefill.
//
// When a request fails, or waits a second without any output from the engine, the worker sends a one-token probe. Only
// the probe's failure counts, so bad requests restart nothing. An idle engine is probed when its health endpoint fails.
// An engine restarts after:
//
//   - 1 s if it exits, loses its listener or has a modified file.
//   - 6 s if it fails every probe.
//   - 8 s if its process is stopped.
//   - Config.HangTimeout if it is silent and uses no CPU, and Config.BusyTimeout if it uses CPU. The latter does not
//     run while an unstreamed request that preceded the probe is open, unless a started stream is silent too or the
//     health endpoint fails.
//
// Requests that were queued behind an unanswered probe move to other workers, unless two of their attempts have failed.
// Those from the 1.5 s before the probe stay, because one may be the long prefill.
package health
