# B152: A crash, or a disk that is full for a moment, loses usage records

- **Status:** fixed
- **Found by:** a comparison of the documents with the engineering rules
- **Tests:** `TestUsageRecordIsInTheFileBeforeItsResponseEnds` and `TestUsageRecordsOutlastAFailingDisk` in `internal/router`; `TestRecordsWaitForAFullDiskAndAreSynced`, `TestStalledDiskDelaysOnlyTheFirstResponses` and `TestPartialLineOfAnEarlierProcessCorruptsNoRecord` in `internal/router/usage`
- **Changelog:** A usage record is written before its response ends, is fsynced within a second, and waits in memory while the disk is full, failing or slow.
- **Upgrade step:** none
- **Cost:** A record takes 9 µs instead of 2 µs if each has its own write. A disk that stalls delays the ends of the responses of that moment by up to 50 ms, and holds up to 64 MiB of records in memory.

## Symptom

A router that was killed at 500 requests/s had no record of 40, 69 and 103 responses that clients had received whole. A failed write
dropped its whole batch, although the disk had space again a second later. Nothing was ever fsynced. After a crash inside a write, the
next process appended its first record to the partial line.

## Cause

Records were queued and written every 250 ms, as if they were log lines. They cannot be recomputed.

## Fix

A goroutine writes at once, and the last bytes of a response wait for that write. They wait for at most 50 ms, and no response waits
after a slow or failed write. Refused bytes stay in memory and are retried, and `status` reports them after 5 s. A second goroutine
fsyncs through its own descriptor, because the rotation library's `Sync` holds the lock that writes need.

| Considered | Why not |
| --- | --- |
| Write on the request's goroutine | That goroutine reads a worker's link, so a hung disk would stop every stream. |
| A spool in `/dev/shm`, replayed at the start | It needs no wait, but does not survive a container's restart, and the replay must remove duplicates. |
| Wait for the fsync | Every response would take a disk flush longer, for a record that no reply confirms as saved. |
| Refuse requests once the memory is full | Refusals have records too, so a disk that takes nothing loses records either way, and the site would be down as well. |

A request that is still open at a crash has no outcome and no record.

## Verification

The two tests in `internal/router` fail without the fix. With the fix, three kills of a real router under the same load left none of about 1,550 complete responses without a record.

In `overload/tls` `http1/2x` on three shared cores, alternating runs completed 31,200 and 45,600 requests before the fix, and 32,200 and 35,900 with it. That is too noisy to give a cost.
