# B196: The rollout's queue ends while workers still restart

- **Status:** fixed
- **Found by:** independent testing of dbf114e
- **Tests:** `TestAssignmentsOutlastTheLastReloads` in `internal/control/leader`
- **Changelog:** Requests keep `rollout_queue_timeout` until the last workers of a rollout or an abort have reloaded.
- **Upgrade step:** none
- **Cost:** An overload in that time queues for longer before it is refused.

## Symptom

With starts of 85 s, a plain rollout at 41% utilization refused up to 22 requests after the command had ended.

## Cause

The leader removed the assignments once every worker had been assigned the new version. Routers then returned to `queue_timeout`, while half of the workers were still starting.

## Fix

The assignments remain while over 3% of the slots are loading. A lower share would never end in a fleet that always has 1% restarting.

## Verification

The test fails without the fix. `rollouts/rollout_queue_ends_before_restarts` passes.
