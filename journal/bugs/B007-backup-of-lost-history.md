# B7: A backup of a lost history replaces the good backup

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestRevertedGroupRefusesCommandsAndBackups`, `TestBackupReplacesOnlyOneWhoseHistoryItContinues` in `internal/control`
- **Changelog:** `quorum backup` fails while the group has lost its history, and never replaces a backup whose history the new one does not continue.
- **Upgrade step:** After starting a new fleet, move the old fleet's backup away before writing to the same file.
- **Cost:** A backup waits up to 15 s while a reachable majority has no leader, and up to 3 s after an election (from the design).

## Symptom

A periodic `quorum backup FILE` exited 0 during `control_state_lost`, and the advised restore then lacked a version.

## Cause

Any member encoded its state without asking whether the fleet accepts it. Only the leader knows that, and only after routers have reported.

## Fix

The member asks the leader for the history's state first. The command waits for a leader if a majority answers, and for that leader's first reports.
A group without routers or without a leader cannot know of a loss, so the command also compares lineages with the backup that it would replace.

## Verification

Without the two checks both tests fail. `recovery/backup_of_lost_history_replaces_good_backup` passes.
The control runs pass too.
