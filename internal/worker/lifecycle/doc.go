// Package lifecycle is the state machine of a worker's engines. It has no I/O and reads no
// clock: a goal and the results of operations go in, and the next operations come out.
//
//	starting ─┬─> confirming ──> serving <──> draining
//	swapping ─┤       │                          │
//	waking   ─┘       └───────> idle <───────────┘
//
//	idle ──> swapping
//	idle ──> falling asleep ──> asleep ──> waking
//
//	starting reference ──> reference <──> loading reference
//
// Every state can change to stopping. An engine serves only from confirming, and only with
// the consent of controlapi.JudgeLoad.
//
// The caller repeats these steps, from one goroutine:
//
//  1. Pass on what has happened, with HandleResult, HandleCrash and HandleExit.
//  2. Call Reconcile, and perform its effects in order. After an ActionWithdraw that has
//     succeeded, call HandleWithdrawal and repeat this step.
//  3. Report ListEngines, ListLoads and GetAttempt.
//  4. Wait for a new goal, a result, the end of a draining engine's last stream, or GetDeadline.
//
// # Swaps and sleep
//
// A swap is never interrupted, so a rollback during one takes two. Nor is a start whose engine can then swap to the
// needed version, unless its own version was aborted. An engine that fails only the release's checks after a swap swaps
// back. That failure counts once the swap is confirmed, or at once if the scope has no reference engine and has
// confirmed an earlier swap.
//
// At most one engine is awake beside one sleeper. An engine sleeps if it has passed its checks, is not stalled, and has
// the current, previous or target version. The sleep must free over half of its device memory, and leave room for an
// engine of the same size. A wake aborts a start. A woken engine serves once it has its earlier fingerprint and passes
// a probe.
//
//   - If a sleep or a wake fails, or a sleeper exits, that engine stops, and no other falls asleep until the worker
//     restarts.
//   - They time out after four times the longest sleep, or more for larger weights, and at least 30 s. swap_timeout
//     limits the first sleep.
//   - If a committed version fails to start, the worker stops the sleeper, whose memory may have been missing, and
//     tries again.
//   - The previous version sleeps until the next rollout needs its memory: at the staging if host_memory_limit is below
//     three versions, and otherwise at a start or the commit.
//
// A worker that becomes a reference keeps its engine asleep as the standby, also after its version is retired. When the role
// ends, the standby wakes, and swaps if the fleet has moved on. It stops once it can do neither, or its memory or disk space is needed.
//
// A worker runs a committed version's checks at every load if it has given a wrong answer to one, or if its site had no
// trial. In such a site, a worker that has loaded neither version also runs the previous version's checks.
package lifecycle
