# B21: `undo --to` serves a version that failed its checks

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestUrgentRollbackWaitsForAVersionThatHasNotServed` and `TestUrgentRollbackToAVersionThatHasServedCommitsAtOnce` in `internal/control/leader`
- **Changelog:** `rollout undo --to` a version that has never served waits until a worker has passed its checks, even with `--urgent`.
- **Upgrade step:** none
- **Cost:** none

## Symptom

A version failed its check and was aborted. `undo --to` that version with `--urgent` then served it.

## Cause

The leader and the planner assumed that the target of a rollback has served.

## Fix

`--urgent` skips the wait for a ready worker only if the history has an epoch of the version, and no worker has failed to load it. B46 covers the planner.

## Verification

The first test above fails on the code before the fix.
`rollouts/undo_to_unserved_version_skips_checks` passes: 0 of 472 responses came from the version.
Its control passes.
