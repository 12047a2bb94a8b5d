# B19: A rollback aborts at its deadline, and the undone version reaches every client

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestRollbackOutlastsTheDeadline` in `internal/control/leader`; `TestAbortOfARollbackPausesTheUndoneRollout` in `internal/control/state`
- **Changelog:** A stalled rollback no longer aborts at `rollout_deadline`, and `rollout abort` of a rollback pauses the rollout that it interrupted.
- **Upgrade step:** After `rollout abort` of a rollback between waves, run `rollout resume` to continue the rollout.
- **Cost:** none

## Symptom

An `undo` of a canary stalled at the gate until the deadline. The canary then passed its bake and moved every client, without a command.

## Cause

The leader applied the deadline to every staging rollout, and an abort left the interrupted rollout free to continue.

## Fix

The default deadline does not apply to a rollback, including that of a bake. `undo --deadline` applies only if no rollout is interrupted. From cluster
version 5, the abort of a rollback pauses the interrupted rollout in the same entry. Below it, a manual abort still lets that rollout continue.

## Verification

The first test above fails on the code before the fix.
`rollouts/rollback_deadline_resumes_undone_rollout` passes: 0 of 285 responses came from the undone version.
Its control passes.
