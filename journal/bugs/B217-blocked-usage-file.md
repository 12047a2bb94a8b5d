# B217: A router whose usage file blocks does not exit

- **Status:** fixed
- **Found by:** independent testing of 70bb032
- **Tests:** `TestCloseCountsTheRecordsThatAHungDiskDoesNotTake` in `internal/router/usage`
- **Changelog:** A stopping router waits at most 10 s for its usage file.
- **Upgrade step:** none
- **Cost:** Records that the disk has not taken by then are lost, and their number is logged.

## Symptom

With a named pipe without a reader as its usage file, a router still ran 45 s after SIGTERM, and logged no cause.

## Cause

The last write and fsync had no timeout.

## Fix

They have one of 10 s, which ends before the systemd unit kills the process.

## Verification

`api/blocked_usage_file_hangs_router_exit` passes. The test fails without the fix.
