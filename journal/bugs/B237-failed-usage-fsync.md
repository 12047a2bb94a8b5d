# B237: A failed fsync of usage records is only logged

- **Status:** fixed
- **Found by:** a review of ecccb42
- **Tests:** `TestRecordsOfAFailedFsyncAreReportedAndWrittenAgain`, `TestRecordsOfAFailedFsyncAreCountedOnceTheyCannotBeWrittenAgain`, `TestHungFsyncIsReported` and `TestFileThatACollectorHasMovedIsSynced` in `internal/router/usage`
- **Changelog:** Usage records whose fsync fails are written again, and `status` reports the disk.
- **Upgrade step:** none
- **Cost:** One more `stat` for each write. Records stay in memory until their fsync, which is at most the 100 MiB of one file.

## Symptom

While every fsync of the usage file failed with `EIO`, `status` showed no problem, and no record was kept or counted as lost. A failing disk accepts
buffered writes, so this is how it usually shows. A hung fsync was not reported either, and a file that a collector had just moved was not fsynced.

## Cause

B152 kept and reported only the records that a write had refused. The fsync followed the path, not the file that had the records.

## Fix

The router keeps the bytes until an fsync of their file succeeds. Linux marks the pages of a failed writeback clean, so the router writes them again first, at
the same offsets, which duplicates no record. If their file is rotated, collected or closed before that, they count as lost.

## Verification

With `strace` failing a real router's fsyncs for 10 s, ecccb42 reported nothing. The fix reported `usage_records_lost`, rewrote the records nine times,
and ended with one line for each request. No real disk failed: the tests zero the unsynced bytes instead. They need the new `syncer`, so they do not compile without the fix.
All four fail against a mutation that restores the old behavior: `Sync` fsyncs whichever file has the path and drops the error, and unsynced records are not reported.
