# B641: A failed fsync loses the blocks that are written while it runs

- **Status:** fixed
- **Found by:** independent testing of f4f5eec8
- **Tests:** `TestFailedSyncAlsoInvalidatesConcurrentWrites` in `internal/model/store`
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** A failed fsync may repeat some writes that were not lost.

## Symptom

After one failed fsync during a transfer, the version counts as durable, and some of its blocks are not on the disk.

## Cause

The store wrote again only the blocks that were dirty when the fsync began. The kernel may also have dropped later ones, and the next fsync succeeds.

## Fix

After a failure the store waits for the writes in progress, and then treats every dirty block as lost. It was reproduced on a modeled disk only.
