# B296: A queued rollout cannot be paused during the last wave of the one before it

- **Status:** fixed
- **Found by:** a review of fcc7758
- **Tests:** `TestPauseDuringTheLastWaveAppliesToTheQueuedRollout` and `TestFailedBakeEndsThePauseOfAQueuedRolloutOfThePreviousVersion` in `internal/control/state`
- **Changelog:** `rollout pause` during a rollout's last wave pauses the rollout that is queued behind it.
- **Upgrade step:** none
- **Cost:** none

## Symptom

While the last wave of v2 waited for a dead router's lease, `rollout pause` was refused, and the queued v3 then committed.

## Cause

The command applied only to the running rollout, which had no wave left to defer.

## Fix

From cluster version 5, the queued rollout is then paused. `resume` ends the pause of both. A failed bake ends it too, because a queued rollout of the previous version becomes its rollback.

## Verification

The first test fails without the fix. On real processes, v3 became active before the fix, and now waits for `resume`. A pause before the last wave holds v3 as before.
