# B183: A queued rollback captures `undo` and `promote`

- **Status:** fixed
- **Found by:** independent testing of dbf114e
- **Tests:** `TestCommandsForAQueuedRollbackAlsoApplyToTheRunningOne` in `internal/control/state`
- **Changelog:** `rollout undo --to` during another rollback continues that rollback if it is paused, and `--urgent` and `--accept-shedding` apply to both.
- **Upgrade step:** none
- **Cost:** none

## Symptom

An operator paused a rollback between its waves, and ran `undo --to v0 --urgent` and then `undo --urgent`. Both waited without end, and over 70% of the responses kept the undone version.

## Cause

The fix of B78 covered a queued rollout, and left out a queued rollback. Commands changed only that one, which cannot start before the running one has ended.

## Fix

From cluster version 5, `undo` and `promote` also raise the urgency of the running rollback. `undo` continues it, and `promote` is refused while it is paused.

## Verification

The test fails without the fix. `rollouts/queued_rollback_captures_undo` passes.
