# B29: An override lowers the epoch if every record is an older copy

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestRecoveryWaitsForAControlNodeIfEveryRecordIsAnOlderCopy`, `TestRecoveryNeedsNoControlNodeIfEverySiteKeptARouterRunning` in `internal/control/leader`
- **Changelog:** A recovery waits for stopped control nodes whenever a site's routers and workers have all restarted, so older copies of their disks cannot lower the epoch.
- **Upgrade step:** Run `gulmora node remove` for lost control nodes directly after an override, without waiting for the recovery to end.
- **Cost:** After an override in which a whole site restarted or is lost, leases resume only once each missing control node has started or is removed.

## Symptom

Epoch 4 was followed by epoch 3, although a stopped control node had epoch 4 on its disk.

## Cause

Recovery waited for control nodes only if a site's records were empty. An older copy is not empty.

## Fix

Only a router that has run since it held a lease, or a worker that has run since it accepted a state, is proof of what its site served. Without one in each site, recovery waits until each control node reports or is removed. `TestRecoveryNeedsNoControlNodeIfEverySiteKeptARecord` asserted the old rule, and is replaced.
At first only routers counted. That stalled a restore in which the routers were erased and every worker kept running. Workers of earlier releases do not say whether they have restarted.

## Verification

With the wait removed the first test fails. `recovery/override_repeats_epoch_with_older_records` passes: epoch 4 is followed by 6.
The control runs pass too.
