# B644: A write to a file during its write-back is found only at the next load or scrub

- **Status:** fixed
- **Found by:** independent testing of f4f5eec8
- **Tests:** `TestDiskFileModifiedDuringTheWriteBackIsRepairedBeforeTheRelease` and `TestMemoryCopyStaysWhileTheDiskCorruptsItsWriteBack` in `internal/model/store`
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** One more read and hash of each file, in the background. A checkpoint of one file that exceeds the page cache is read from the disk.

## Symptom

As in [B643](B643-modified-disk-copy-replaces-memory-copy.md), but the other program writes before the worker's own last write. Every load still gets verified bytes,
but an engine that first opens a large file after the release of the memory copy could read the modified ones.

## Cause

The worker's own writes change the same metadata.

## Fix

Within a second of a file's last write, the write-back loop records its metadata, and then hashes it. A corrupt block is written again. The memory
is released only while every file has such metadata, unchanged, and the engine's later checks compare with it. The hash usually reads the page cache, so it
finds bytes that were corrupted on their way there, but not those that the device corrupts.

## Rejected options

| Option | Why not |
| --- | --- |
| Hash all files before the release | The next version waits for that memory, for up to 140 s at 140 GB and 1 GB/s. |
| Hash them after the release | The engine can read them meanwhile, and memory can no longer repair them. |
| Compare the metadata before each of the worker's own writes | It misses a write that is concurrent with one. |
