# B135: Leases resume before a slow node reports its revocations

- **Status:** fixed
- **Found by:** the promise audit (journal/promise-audit.md)
- **Tests:** `TestRecoveryWaitsForAnOriginIfEveryRouterAndWorkerRestarted` in `internal/control`
- **Changelog:** If no router or worker kept running, a recovery waits for every origin's revocations before it grants a lease.
- **Upgrade step:** none
- **Cost:** After a recovery in which every router and worker restarted, leases resume only once each origin has started or is removed.

## Symptom

After a restore, a revoked key worked until the only node that knew of the revocation resumed from a pause.

## Cause

Recovery waited only 5 s for a node whose epoch record it did not need.

## Fix

A router or worker that has kept running knows the revocations, and recovery waits for those. Without any, it already waited for every worker, and since B29 for every control node. It now waits for origins too.
Waiting for every node in every recovery was rejected: each dead worker would then prolong the outage until it is drained. A revocation still arrives late if every node that kept running had been cut off from it.

## Verification

Without the wait the test fails. The bug has no script.
