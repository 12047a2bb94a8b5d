# B210: A site that was removed during a recovery returns through a router that only the lost log had

- **Status:** fixed
- **Found by:** independent testing of 0bde4bb
- **Tests:** `TestSiteThatWasRemovedDuringARecoveryReturnsOnlyThroughAnOperator` in `internal/control/state`
- **Changelog:** A site that is removed during a recovery stays removed, also for its nodes that were added after the backup.
- **Upgrade step:** none
- **Cost:** Such a site returns only through `node add` or a join. It needs cluster version 5.

## Symptom

A site got a second router after the backup, and was removed during the restore. When its partition ended, that router registered itself and served.

## Cause

Since B160's fix a node registers again after a recovery. The removal had recorded only the nodes that the backup knew.

## Fix

The state keeps the names of the sites that a recovery removed, and no node registers itself into one while it is empty.

## Verification

The test fails without the rule.
