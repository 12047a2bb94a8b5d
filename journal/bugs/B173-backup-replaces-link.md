# B173: `quorum backup` replaces a dangling link or a named pipe

- **Status:** fixed
- **Found by:** independent testing of dbf114e
- **Tests:** `TestBackupReplacesNoLinkOrPipe` in `internal/cli`
- **Changelog:** `quorum backup` follows a link whose target does not exist yet, refuses a pipe or a device, and is durable when it exits.
- **Upgrade step:** none
- **Cost:** none

## Symptom

The command exited 0, but a link to a backup volume became a regular file, and the volume got no backup. The reader of a pipe got nothing. A power loss could also undo a backup, or a step of `rotate-ca`.

## Cause

The error of `filepath.EvalSymlinks` was ignored, a rename replaced any kind of file, and nothing synced the directory.

## Fix

The command follows each link to its last target, and refuses what is not a regular file. Writing to a pipe was rejected, because `/dev/stdout` would get the result's message too.
It syncs the directory, and so does each change of the authority's files.

## Verification

The test failed without the fix, and `recovery/backup_replaces_link_and_pipe` passes. No test covers the syncs.
