# B420: An engine's directory becomes empty after the write-back

- **Status:** fixed
- **Found by:** independent testing before the release of staging in memory
- **Tests:** `TestDirectoryThatAnEngineHasResolvedOutlastsTheMemoryCopy` and `TestMemoryCopyThatNoEngineHasLoadedLeavesNoDirectory` in `internal/model/store`
- **Changelog:** none, because no release had it
- **Upgrade step:** none
- **Cost:** up to 128 MiB of shared memory, and one idle shell, for each stored version that an engine has loaded from memory

## Symptom

A server that ran after `cd {directory}` had a deleted working directory a moment after its start. A container's volume of `{directory}` is that same directory.
A tokenizer or a processor's configuration that the server opens at a later request would be missing.

## Cause

The release of a memory copy redirected the link to the disk, and deleted the copy's directory. That helps only a process that follows the link again.

## Fix

If an engine has loaded the copy, its directory stays until the version is removed. The smallest files stay in it, and the others become links to the disk.
A container that mounts only `{directory}` cannot follow those links, so it cannot open its weights again.

Two other fixes cost more. Keeping the whole copy while its engine runs would deny the next version its memory. Starting such engines from the disk would make
them wait for the write-back.

## Verification

The first test fails without the fix. On real processes, the server's working directory lists the model's files after the release.
