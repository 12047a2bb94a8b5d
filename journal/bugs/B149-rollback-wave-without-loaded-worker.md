# B149: A rollback's wave commits with no loaded worker

- **Status:** fixed
- **Found by:** the simulation of 809d009
- **Tests:** `TestOutdatedSumOfAnotherRouterMakesNoWorkerReady` in `internal/control/leader`
- **Changelog:** A rollout or rollback that is aborted and started again no longer moves clients to a worker that is still loading.
- **Upgrade step:** none
- **Cost:** none

## Symptom

In one of 30,000 seeds, a new leader committed the first wave of a rollback a second after its election, while no assigned worker had the version loaded.

## Cause

Routers send a site's sum of ready slots at once, and its workers' reports later, so the leader credited any excess of that sum to a loading worker. It took the sum from one router and
the reports from another. The sum was the older of the two: it counted a worker that the abort had returned to the current version. The election was incidental.

## Fix

The leader uses the sum of the router that sent the reports, which is never older than they are. A worker whose load was revoked may have finished it, so its slots are not credited to another.

## Verification

The first test needs no seed, and fails without the fix. Seeds 1230501, 2069992 and 2084854 fail at dbf114e, and pass there with only this change. The bug was not shown on real processes.
