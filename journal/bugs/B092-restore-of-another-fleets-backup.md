# B92: A restore accepts another fleet's backup

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestRestoreOfAnotherFleetsBackupIsRefused` in `internal/control`; `TestRestoreOfAnotherFleetsBackupNeverEnds` in `internal/control/leader`
- **Changelog:** `quorum restore` refuses the backup of another fleet.
- **Upgrade step:** none
- **Cost:** none

## Symptom

The restore exited 0, the other fleet's API keys replaced the fleet's own, and an origin deleted a confirmed push by its tombstone. A second restore was refused.

## Cause

A restore compared only log positions, and a finished recovery continues every earlier history.

## Fix

Each control node remembers the group IDs in the routers' renewals, also with an empty disk, and refuses a backup that matches none.
If no router runs yet, the recovery stops once most records name another group. No node has received the state by then, and another restore is accepted.
A backup below cluster version 4 has no group ID, and is not checked.

## Verification

Without the checks both tests fail. `recovery/restore_accepts_backup_of_another_fleet` passes.
The control runs pass too.
