# B167: A restore drops an origin that was added after the backup, and a disk replacement then loses a push

- **Status:** fixed
- **Found by:** independent testing of dbf114e
- **Tests:** `TestRunningOriginRegistersAgainAfterARestore` in `internal/control`
- **Changelog:** A running origin that an override or a restore has dropped registers itself again, so the other origins copy its versions.
- **Upgrade step:** none
- **Cost:** none

## Symptom

An origin was replaced after the backup. After the restore it ran and was ready, but was not registered. The other origin got a new disk, became ready without asking it, and the second replacement lost a confirmed version.

## Cause

Routers record only routers and workers, and a provisioned node that the registry lacked never registered again.

## Fix

As in B160, a node whose entry was current registers again when it finds the group in a recovery. One that was cut off meanwhile does so when it receives the first state of a later recovery.

## Verification

The test fails without either trigger. `recovery/restore_forgets_origin_and_loses_push` passed. Since B221 it stops at that wait, and a copy that first removes the replaced origin passes.
