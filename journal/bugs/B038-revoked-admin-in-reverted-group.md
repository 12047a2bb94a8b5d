# B38: A revoked admin acts in a reverted or empty control group

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestRevertedGroupRefusesCommandsAndBackups`, `TestEmptyControlNodesRefuseTheRestoreOfARevokedAdmin` in `internal/control`; `TestCommandsWaitForRoutersAndAreRefusedAfterALoss` in `internal/control/leader`
- **Changelog:** A control group that has lost its history accepts no command, and a revoked admin cannot restore or override it.
- **Upgrade step:** none
- **Cost:** After an election, commands wait for one renewal of most routers, or 3 s without them. At the start of a recovery they wait up to 5 s for a node that does not answer (from the design).

## Symptom

A revoked admin created a key in a reverted group, and the key outlived the override. The same admin could restore empty control nodes.

## Cause

The group took commands although routers refused it, and a control node checked only the revocations on its own disk.

## Fix

The leader refuses commands and joins while a node proves a loss. A new leader delays them until most routers have confirmed its history, and a recovery until it has the revocations of the nodes that answer.
An override or a restore first asks the nodes in the log and in the backup for their revocations; B37 covers those that answer later.
A reverted group still answers reads, and it cannot detect a loss while no router runs.

## Verification

Without the checks the tests fail. `recovery/revoked_admin_creates_key_in_reverted_group` and `recovery/revoked_admin_restores_empty_controls` pass.
The control runs pass too.
