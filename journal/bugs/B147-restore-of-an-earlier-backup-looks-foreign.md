# B147: A restore of d2754fa's backup is abandoned when an old member returns

- **Status:** fixed
- **Found by:** the simulation of 2a4699b, with seeds 1187 and 240179
- **Tests:** `TestRestoredBackupWithoutAGroupIDNeverLooksForeign` in `internal/control/leader`
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** none

## Symptom

A member of the old group started during the recovery. The restored node gave up its log as that of another fleet, and the fleet needed another override.

## Cause

A backup below cluster version 4 has no group ID, and gets a random one during the recovery. The fix of B104 compared that ID with the returning member's.

## Fix

A member reports no group ID to the others until such a recovery has ended, and has taken the fleet's ID from the records.

## Verification

The test fails without the fix. Both seeds pass with it. The bug was not shown on real processes.
