# B269: A hung block device of a worker or an origin is not reported

- **Status:** fixed
- **Found by:** independent testing of 7b112ea
- **Tests:** `TestDiskMonitorReportsAHungOrFailedFsyncUntilItIsRepaired` in `internal/node/diskmonitor`
- **Changelog:** none: it completes the fix of B229.
- **Upgrade step:** none
- **Cost:** none

## Symptom

The device under a data directory stopped completing writes, as a lost network volume does. `status` showed no problem, and a stalled rollout blamed the links.

## Cause

B229's probe never left the page cache, so it noticed only a frozen file system.

## Fix

The probe includes an fsync every 20 s, and every time while it fails. Only a probe that ends in time clears the report. B229 has the cost.

## Verification

Both cases of the test fail without the fix. `B269_hung_block_device_is_not_reported`, which freezes the file system under an XFS image, and its control pass.
