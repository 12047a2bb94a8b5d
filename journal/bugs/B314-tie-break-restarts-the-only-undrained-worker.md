# B314: A tie-break restarts the only worker that takes requests

- **Status:** fixed
- **Found by:** independent testing of 9d99af9
- **Tests:** `TestTwoWorkersThatDifferRestartInTurn` in `internal/control/swapcheck`
- **Changelog:** none: the fix of B125 caused it, and no release had it.
- **Upgrade step:** none
- **Cost:** none

## Symptom

Two workers had loaded different parameters, and one was drained. The other's engine restarted, and requests got 503 `no_capacity` until it had started.

## Cause

The tie-break required only that the other engine is ready, which a drained worker's is.

## Fix

An engine restarts only while the other worker takes requests.

The tester also showed that a tie-break ignores load: at 55% utilization with 70 s starts, first bytes took up to 18 s. That stays as a cost of B125. A test for spare capacity
would keep a busy fleet of two workers from ever finding its corrupt engine, and a wait is better than a wrong answer.

## Verification

The test's two cases with a drained worker fail without the fix. `B314_tie_break_restarts_only_undrained_worker` and its control pass.
