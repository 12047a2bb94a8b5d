# B265: A control node that restores a backup from before its addition stays unregistered

- **Status:** fixed
- **Found by:** a lead from independent testing of ecccb42, reproduced in virtual time
- **Tests:** `TestControlNodeThatRestoresABackupWithoutItsEntryRegistersAgain` in `internal/control`
- **Changelog:** A running control node registers itself again after it restores a backup that lacks it.
- **Upgrade step:** none
- **Cost:** none

## Symptom

A control node was replaced after the backup. Its successor restored that backup over a lost history, and was still unregistered ten minutes later, so it would lose its vote once a registered node joined.

## Cause

Other roles learn of a recovery from their watch of the control group, which a control node does not have. Its periodic registration stops once its own registry lacks it.

## Fix

A control node treats each change of its generation as a recovery, and registers again if its last registry had its entry.
An unregistered node that misses the restore needs no fix: it keeps its old registry, so its next periodic registration adds it, in about four minutes.

## Verification

The test fails without the fix.
