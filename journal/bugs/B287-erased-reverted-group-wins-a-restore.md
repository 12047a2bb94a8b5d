# B287: The registry of a reverted group wins a restore if its disks were erased first

- **Status:** fixed
- **Found by:** a review of 7edf964e, reproduced on real processes
- **Tests:** `TestRestorePrefersTheLostHistoryAlthoughTheRevertedDisksWereErased` in `internal/control/leader`
- **Changelog:** A restore keeps the slots, addresses and nodes of the lost history also if the reverted control disks were erased before it.
- **Upgrade step:** none
- **Cost:** A router's epoch record holds the lineage, under 1 KB, and each branch of a lineage has its start time (from the design).

## Symptom

A worker went from 64 to 1,024 slots and stopped. Every control disk returned to an earlier copy, and one router that had missed the change followed that group through a push.
The operator erased the control disks and restored a backup. The worker then counted as 64 in the gate.

## Cause

B240's fix recognized the reverted group by the lineage on the control node that accepts the restore. An erased disk has none, and the registry with the highest log index won.

## Fix

Routers record the lineage with their registry. Two lineages show where their logs diverged: the one that changed its leader while the other's leader still made changes has lost entries.
A recovery ignores that registry, whether the evidence is another router's or the backup's, and replaces it if it had arrived first. An override's own state is no evidence, because it can hold entries that never committed.

If both logs changed their leader directly after the copy, as after a copy of stopped nodes, the branch that started later by its leader's wall clock is the reverted one. A clock that is wrong by more than the time
between the copy and its return chooses the other. Without a lineage on both sides, or with more than 32 leaders since the copy, the higher index still wins. In either case a running node corrects its own entry.

## Verification

The test fails without the fix. It has three times of the backup, both orders of the reports, an election between them, and a restart after the copy. With real processes the worker had 64 slots before the fix and 1,024 after it. The run without the trigger passes on the earlier build.
