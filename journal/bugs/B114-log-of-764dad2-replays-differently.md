# B114: A log of 764dad2 replays with other results

- **Status:** fixed
- **Found by:** the comparison of each release's state machine with the current one, on random logs
- **Tests:** `TestEntriesOfReleasedClusterVersionsKeepTheirResults` in `internal/control/state`
- **Changelog:** A log of 764dad2 that has a recovery replays as it first applied.
- **Upgrade step:** none
- **Cost:** none

## Symptom

A replay rejected a confirmed `rollout undo` after a recovery. It also rejected the end of a recovery that had not waited for a drained router.

## Cause

23dfd9f changed both rules, and treated the entries of version 1 as a subset of its own.

## Fix

Both rules depend on the entry's label, which is 1 only from 764dad2.

One difference between releases cannot be decided, because 23dfd9f and d2754fa write identical entries at version 2. Before a fleet's first epoch, and after an aborted `undo --to`, a plain `undo`
repeats that rollback in 23dfd9f and is refused in d2754fa. The later rule applies.

## Verification

The golden log of 764dad2 could not be recorded without the fix: its first history differed at the `undo`. There is no script.
