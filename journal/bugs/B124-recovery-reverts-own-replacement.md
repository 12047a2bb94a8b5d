# B124: A recovery reverts a worker's replacement that it confirmed itself

- **Status:** fixed
- **Found by:** independent testing of 6c7ca13
- **Tests:** `TestLateRegistryDoesNotUndoTheRemovalsAndJoinsOfARecovery` in `internal/control/leader`
- **Changelog:** A removal or a join during a recovery stays in force when a router with a newer registry reports later.
- **Upgrade step:** none
- **Cost:** none

## Symptom

A dead worker was removed and replaced while a restore waited for a router. When the router started, the dead machine's key and address returned, and the replacement was refused.

## Cause

The fix of B12 took any difference of keys as proof that the router's entry was the later one.

## Fix

The leader leaves out the nodes that the audit log shows as removed or joined since the recovery began. The same mistake registered a removed node again. An audit record has at most 1,024 characters, so the last names of a very long removal can still return.

## Verification

Without the filter the test fails. `recovery/recovery_reverts_replacement_of_same_recovery` and its control pass.
