# B93: A backup without a quorum replaces a newer backup

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestBackupReplacesOnlyOneWhoseHistoryItContinues` in `internal/control`
- **Changelog:** `quorum backup` no longer replaces a newer backup with the state of a lagging control node, and writes through a symbolic link.
- **Upgrade step:** none
- **Cost:** none

## Symptom

After the loss of two control nodes, a periodic backup took the state of the third, which had missed a push, and replaced the only record of it. A symbolic link was replaced, and its target kept the old backup.

## Cause

The command overwrote the file without comparing positions.

## Fix

The comparison with the existing file that B7 added refuses an older state too. The command resolves a symbolic link before it writes.

## Verification

Without the comparison the test fails. `recovery/backup_of_lagging_node_replaces_newer_backup` passes.
The control runs pass too.
