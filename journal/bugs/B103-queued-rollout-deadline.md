# B103: A queued rollout spends its deadline while it waits

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestAQueuedRolloutNeitherHidesTheBakeNorSpendsItsDeadline` in `internal/control/leader`
- **Changelog:** A queued rollout's deadline starts when it is its turn.
- **Upgrade step:** none
- **Cost:** none

## Symptom

A version that was queued behind a long bake aborted within a second of that rollout's end.

## Cause

One timestamp, set by any rollout command, served both rollouts.

## Fix

It is set when a rollout becomes the incoming one, and by commands for that rollout only.

## Verification

The first test above fails on the code before the fix.
`rollouts/queued_rollout_aborts_at_its_turn` passes.
Its control passes.
