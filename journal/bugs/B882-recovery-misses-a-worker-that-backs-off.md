# B882: A recovery misses an unregistered worker that backs off

- **Status:** open
- **Found by:** independent testing of f707780e
- **Tests:** `TestRecoveryWaitsForAnUnregisteredWorkerThatBacksOff` in `internal/control/leader` (expected failure)
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** none
- **Known issue:** If only workers that joined after the backup know the last epoch, and they started while the control nodes were silent, a restore can return to an earlier version. Restart them just before it.

## Symptom

A worker joined after the backup, and the fleet moved to v2. The control nodes stopped answering. The worker restarted, the only router lost its disk, and the other worker returned to an old one.
A restore ended after 10 s, and served v1 under a higher epoch.

## Cause

A worker that has never heard from a slow or silent control group polls it only about every 30 s. The leader's call ends that wait, but the leader calls only registered nodes, and collects the others' records for 10 s.

## Fix

None was built. Either option costs more than this case, in which every router and every registered worker has lost the last epoch:

- A worker with an epoch record could poll at the fixed rate. A large fleet that has lost power would then keep its control group from [forming](../mesh-and-start.md).
- The leader could collect for 50 s if no router or worker has kept running. That prolongs every such outage by 40 s.
