# B290: A control node of a site that was removed after a restore becomes a voter

- **Status:** fixed
- **Found by:** independent testing of 7b112ea6
- **Tests:** `TestSiteThatWasRemovedAfterARestoreAdmitsNoControlNodeOfTheLostLog` in `internal/control/leader`
- **Changelog:** A site that is removed after an override or a restore stays removed, also for its nodes that were added after the backup.
- **Upgrade step:** none
- **Cost:** In a fleet that has had a recovery, a removed site returns only through `node add` or a join. It needs cluster version 5.

## Symptom

A control node was added after the backup, and was down during the restore. `site remove` of its site succeeded. The node then started, registered itself and became a voter.

## Cause

B210 remembered a removed site only during the recovery, but the registry lacks such a node for as long as it stays down. B262 covers it only if the command runs with a fleet directory that lists it.

## Fix

The state remembers every site that is removed once the fleet has had a recovery. No lineage records one below cluster version 4, so the audit log and the rollout history count too.

## Verification

The test fails without the fix. With real processes and a fleet directory from before the node was added, the node was registered before the fix, and stayed out after it. The run without the trigger passes on the earlier build.
