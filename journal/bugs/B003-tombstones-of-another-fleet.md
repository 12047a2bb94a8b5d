# B3: Origins delete a confirmed push by another fleet's tombstones

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestTombstoneOfAnotherHistoryDeletesNothing`, `TestCollectorRules` and `TestPushLogOfFormatVersion1KeepsItsIndexes` in `internal/origin`
- **Changelog:** Running origins follow a new fleet on the same machines, and the old fleet's removals delete nothing in it.
- **Upgrade step:** An origin rewrites `pushes.json` in format version 2, which earlier releases refuse. To downgrade one, delete that file.
- **Cost:** `pushes.json` has format version 2, and version 1 is migrated. A watch receives the registry again when it reconnects (by design).

## Symptom

After the documented start of a new fleet, a push of content that the old fleet had removed exited 0, and both origins deleted it within a second.

## Cause

`WatchDesiredState` dropped every state with a lower log index, so an origin kept the old registry. The collector then compared the index of an old tombstone with that of the new push.

## Fix

A state is now ignored only if it is an ancestor of the one held (`controlapi.IsAncestor`). A push sends its group and leader with its index, and a tombstone counts only if
its history contains that position. `WatchControls` had the same comparison for the list of control nodes, and a watch that reconnected could pair a new state with the
registry of another history that had the same index. Each stream now starts with a full registry.

## Verification

Without the fix the test found no copy, for a new group and for reverted disks. `storage/origins_apply_old_fleet_tombstones`, `recovery/origins_ignore_new_fleet` and their controls pass.
