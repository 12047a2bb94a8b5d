# B4: A restored backup's tombstone deletes a version that was pushed again

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestTombstoneOfOlderStateSparesFetchedCopy` and `TestCollectorRules` in `internal/origin`
- **Changelog:** A restore no longer deletes a version that was removed before the backup and pushed again after it.
- **Upgrade step:** none
- **Cost:** An origin that was down from a removal until a recovery keeps an unregistered copy, which `model list` shows (by design).

## Symptom

Content was removed, backed up and pushed again, and each origin got a new disk. The restore then deleted every copy.

## Cause

An origin recorded a position only for a push to itself. A copy that it had fetched had index 0, so every tombstone followed it.

## Fix

An origin also records the position at which it last saw each version registered. Without a record it keeps the copy. A tombstone from before the last recovery deletes nothing,
because it and the record may be from different logs.

## Verification

Without the fix the test lost the copies. `recovery/restore_deletes_version_pushed_again` and its control pass.
