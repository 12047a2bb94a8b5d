# B95: One failed fsync after a restart loses an intact version

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestIntactVersionSurvivesFailedSyncAfterRestart` and `TestScrubRestoresBlockThatIsReadableAgain` in `internal/model/store`
- **Changelog:** After a failed fsync or a passing read error, a node keeps the blocks that are still intact on its disk.
- **Upgrade step:** none
- **Cost:** none

## Symptom

The only origin reported 0 copies of a version whose files were intact, until its next restart.

## Cause

A rehash marks every block as unsynced, and a failed fsync made all of them missing. Only a restart read missing blocks again.

## Fix

The retry hashes each lost block, and writes it again if it is correct. The write is needed, because the kernel may have marked an unwritten page as clean. A scrub does the same for blocks that a read error made missing.

## Verification

The tests failed without the fix. `storage/failed_fsync_after_restart_discards_intact_version` and its control pass.
