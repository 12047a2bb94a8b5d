# B180: An engine that hangs while it confirms a swap blocks the rollout

- **Status:** fixed
- **Found by:** reading the planner, after a lead from independent testing
- **Tests:** `TestAnotherWorkerReplacesAConfirmationThatCannotEnd` and `TestLongDrainOfEverySpareWorkerIsNoStall` in `internal/control/planner`
- **Changelog:** If the worker that confirms a swap hangs, another one takes over.
- **Upgrade step:** none
- **Cost:** A release that starts over twice as slowly as its predecessor restarts a second engine.

## Symptom

In the planner, a worker that had been loading for three times its forecast still was the only one with the new version. No rollout could commit, even with `--urgent`, until that worker's own timeouts of up to 15 minutes.

## Cause

Only a confirming worker's drain had a time limit.

## Fix

After twice its forecast plus 30 s, the worker no longer counts as confirming, and the planner assigns another. The first keeps trying.

The limit on the drain had a fault of its own, seen on real processes with unstreamed requests of 20 s. Once every spare worker was in a long drain, the status said that the load left no worker for the
confirmation. It now says that they are draining.

## Verification

The tests fail without the fixes. The hang was not shown on real processes.
