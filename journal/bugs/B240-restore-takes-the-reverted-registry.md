# B240: A restore takes the registry of the reverted group that it replaces

- **Status:** fixed
- **Found by:** a review of ecccb42
- **Tests:** `TestRestorePrefersTheLostHistoryToTheRegistryOfARevertedGroup`, `TestRestoreUsesTheRegistryOfTheReplacedLogIfNoRouterHasAnother` in `internal/control/leader`
- **Changelog:** A restore over reverted control disks keeps the slots, addresses and nodes of the lost history, also if one router has followed the reverted group.
- **Upgrade step:** none
- **Cost:** A recovery stores the lineage of the replaced log, from cluster version 5.

## Symptom

A worker went from 200 to 1,024 slots, and every control disk returned to a copy from before. One router had missed the change, and accepted the reverted group. After a restore the worker
counted as 200 in the gate, although the backup and the other routers had 1,024.

## Cause

The recovery took the recorded registry with the highest log index. A reverted group that changes its registry can outrun the history that it has lost.

## Fix

The node that accepts a restore stores the lineage of the log that it gives up. A registry from that log ranks below every other one, and counts only if that log contained the whole backup.

Ordering by epoch was rejected, because the lost history need not have a wave. B287 covers reverted disks that are erased before the restore.

That rank no longer exists: the [adoption of a whole registry](../whole-registry-recovery.md) compares the routers' lineages alone.

## Verification

The first test fails without the fix, for a backup from before the copy, before the change and after it. The second guards the lower rank. The bug was not shown on real processes.
