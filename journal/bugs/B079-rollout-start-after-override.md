# B79: `rollout start` reports a rollback after an override

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestStatusOfARolloutFollowsItThroughRecoveries` in `internal/control/leader`
- **Changelog:** `rollout start` and `rollout undo` follow their rollout through an override or a restore.
- **Upgrade step:** none
- **Cost:** none

## Symptom

After an override during a bake, the command exited 1 with "was rolled back", and every client then got the version.

## Cause

A recovery resumes a rollout under a new ID and aborts the old one, which the command followed. A staging rollback had the same problem.

## Fix

At cluster version 5 a resumed rollout keeps its original ID, and the status of that ID is the latest resumption. The client takes no outcome during a recovery. The history says that the old entry continues.

## Verification

The test fails at cluster version 4. `recovery/rollout_start_reports_abort_after_override` and its control pass.
