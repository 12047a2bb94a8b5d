# B215: After a collector moves or deletes the usage file, later records are lost

- **Status:** fixed
- **Found by:** independent testing of 70bb032
- **Tests:** `TestRecordsReachThePathAfterACollectorHasTakenTheFile` in `internal/router/usage`
- **Changelog:** A router continues its usage records in a new file after logrotate or a collector has moved, deleted or truncated the current one.
- **Upgrade step:** none
- **Cost:** One `stat` for each write.

## Symptom

After a rotation as logrotate does it, none of 20 requests had a record, and `status` reported nothing.

## Cause

The router kept writing to its descriptor of the deleted file. A file that it had created was not opened for appending either, so a truncation left a hole.

## Fix

Each write first checks that the path still names the open file, and otherwise opens it again. A new file is opened again for appending at its second write.

## Verification

`api/collected_usage_file_loses_later_records` passes. The test fails without the fix.
