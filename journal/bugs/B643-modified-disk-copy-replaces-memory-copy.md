# B643: A modified file on the disk replaces the intact copy in memory

- **Status:** fixed
- **Found by:** independent testing of f4f5eec8
- **Tests:** `TestModifiedDiskFileIsRepairedBeforeTheRelease` in `internal/model/store`
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** One `stat` of each file per second, for each version in memory.

## Symptom

Another program writes to a version's file on a worker's disk while the engine uses the copy in memory. Nothing repairs it until the next scrub.
If the worker frees the memory first, the engine's paths lead to the modified file.

## Cause

Every check read the memory copy. The release recorded the metadata of the disk's files as they were at that time.

## Fix

The write-back loop records the metadata when it ends, and compares it each second and before the release. After a change it hashes the files, and repairs them from memory.
[B644](B644-write-during-the-write-back.md) remains.
