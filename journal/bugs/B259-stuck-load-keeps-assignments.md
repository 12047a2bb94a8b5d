# B259: One stuck load keeps a small fleet in its rollout's mode

- **Status:** fixed
- **Found by:** a review of ecccb42
- **Tests:** `TestStuckLoadDoesNotKeepTheAssignments` in `internal/control/leader`
- **Changelog:** none: it completes the fix of B196.
- **Upgrade step:** none
- **Cost:** none

## Symptom

In a fleet of under 34 workers, a load that never ended kept the assignments for ever. Routers then kept `rollout_queue_timeout`, and no swap audit started.

## Cause

B196 keeps the assignments while over 3% of the slots reload, without a time limit. `start_timeout` ends most loads, but not one that waits for a hung disk.

## Fix

A worker no longer counts once its reload has exceeded its forecast by 15 minutes.

## Verification

The test fails without the fix. The bug was not shown on real processes.
