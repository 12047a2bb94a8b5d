# B31: The gate counts a worker with a dead engine or deleted files

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestTargetStopsCountingWhileItsFilesAreDamaged` in `internal/worker`, `TestNodeLogsAndExitsWhileItsLogReaderIsStopped` in `internal/node/launch`
- **Changelog:** A worker stops counting toward the commit within 2 s after a file of the target is deleted or modified, and a blocked log no longer freezes its report.
- **Upgrade step:** none
- **Cost:** One `stat` a second for each file of the target, during a rollout.

## Symptom

A rollout committed with all of a site's slots recorded as verified, although the staged files were deleted on all its workers, or its only engine had
died behind a blocked log.

## Cause

A worker reported the store's remembered status, which changed only at a load or a scrub. It also logged an engine's failure before it published it.

## Fix

A worker compares the metadata of the target's files every second. After a change the store checks the files, so the worker stops counting until peers
have repaired them. B55 has the fix of the log.

## Verification

Without the fix the first test's worker kept reporting a complete copy. `rollouts/gate_counts_deleted_staged_files`,
`dependencies/blocked_log_passes_gate` and their controls pass.
