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
package lifecycle
