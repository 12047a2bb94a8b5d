# B78: A queued version captures `undo` and `promote`

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestRollbackOfTheRunningRolloutDoesNotWithdrawTheQueuedOne`, `TestRepeatedUndoKeepsTheVersionThatIsQueuedBehindTheRollback` and `TestPromotionAppliesToTheRunningRolloutIfItHasAnEffectThere` in `internal/control/state`; `TestAQueuedRolloutNeitherHidesTheBakeNorSpendsItsDeadline` in `internal/control/leader`
- **Changelog:** With a third version queued, `undo`, `promote` and `status` apply to the running rollout, and a failed bake does not mark the queued version as rolled back.
- **Upgrade step:** A program that reads a queued rollout from the status must use `queued_rollout` instead of `rollout`.
- **Cost:** none

## Symptom

`undo` was refused, `promote` promoted the queued version, and `status` hid the bake. After a failed bake, the queued version was refused as rolled back.

## Cause

Commands and the status took the staging rollout first, and its abort had the reason that marks a withdrawal.

## Fix

From cluster version 5, `undo` rolls the running rollout back. `promote` applies to it with a flag, for an overdue bake, or if the queued one needs no promotion.
The status has the running rollout, and the queued one in a field of its own, which `rollout preview` uses.

## Verification

The first test above fails on the code before the fix.
`rollouts/queued_version_captures_undo_and_promote` passes, also with `--undo`.
Its control passes.
