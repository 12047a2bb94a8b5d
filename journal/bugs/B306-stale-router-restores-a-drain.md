# B306: A stale router makes a restore drain a worker that was undrained

- **Status:** fixed
- **Found by:** independent testing of d4604685
- **Tests:** `TestRestoredWorkerHasTheDrainOfTheNewestRegistryOrOfTheOperator` in `internal/control/leader`
- **Changelog:** none: it completes the fix of B288.
- **Upgrade step:** none
- **Cost:** none

## Symptom

A worker was added after the backup, drained, and undrained while one router was down. That router reported to a restore first. The worker was drained afterward, and the next rollout stalled. A drain could be lost in the same way.

## Cause

The first record that had the worker decided its drain. A newer one could only add a drain, and only together with another change.

## Fix

A node that only the routers' records have registered takes its whole entry from the newest one. A drain or undrain by an operator during the recovery stays.

## Verification

The test fails without the fix. `B306_stale_router_restores_ended_drain` and its control pass.
