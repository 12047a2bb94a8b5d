# B203: A wave overloads the new version while the old one has a queue

- **Status:** fixed
- **Found by:** the planner's queueing model, as recorded in [cutover-planner.md](../cutover-planner.md)
- **Tests:** `TestQueueOfOneVersionDoesNotLowerTheDemandOfTheOther` in `internal/control/planner`; `TestStreamsWithoutAVersionAreReportedAsWaiting` in `internal/router/loadmeter`
- **Changelog:** A rollout in waves on a nearly full fleet no longer gives the new version more clients than its workers can serve.
- **Upgrade step:** none
- **Cost:** Renewals grow by up to 257 bytes (from the format). At 90% utilization with restarts of 180 s, a rollout took about 6% longer in the model.

## Symptom

At 90% utilization, with client IDs and restarts of 180 s, 3 of 8 seeds refused 64-134 requests at constant load. The journal had put that down to random arrivals.
A lab run that lost its largest site had once refused a request in the same way.

## Cause

Routers reported one queue, and the planner subtracted it from all cohorts in proportion. While only the old version had a queue, the cohorts that had moved
seemed about 40% smaller than they were, so the next wave added more. The new version's queue then grew for a whole restart.

## Fix

Routers report how many requests of each cohort have no slot. The planner divides the same total demand by the requests that have one.

## Verification

The first test fails without the fix. The 8 seeds refuse nothing, and their longest wait is 10.7 s. The bug was not shown on real processes.
