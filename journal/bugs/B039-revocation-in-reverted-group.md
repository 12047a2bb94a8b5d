# B39: Revocations that a reverted group confirms have no effect

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestCommandsWaitForRoutersAndAreRefusedAfterALoss` in `internal/control/leader`; `TestRevertedGroupRefusesCommandsAndBackups` in `internal/control`
- **Changelog:** `key revoke` and `certificate revoke` fail during `control_state_lost`, where they used to exit 0 without effect.
- **Upgrade step:** none
- **Cost:** Nothing can be revoked before the override or restore.

## Symptom

A key and a credential had been rotated under their names. A reverted group confirmed both revocations, and both worked after the override.

## Cause

The reverted log knew only the old digest, and its log index was below the new certificate's generation.

## Fix

The group refuses every command until the override or restore, as described for B38. B97 is the same mistake during a recovery.

## Verification

Without the check the tests fail. `recovery/revocation_in_reverted_group_has_no_effect` passes, because both commands now fail.
The control runs pass too.
