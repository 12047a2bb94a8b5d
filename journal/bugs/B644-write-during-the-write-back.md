# B644: A write to a file during its write-back is found only at the next load or scrub

- **Status:** open
- **Found by:** independent testing of f4f5eec8
- **Tests:** the expected failure `TestDiskFileModifiedDuringTheWriteBackIsRepairedBeforeTheRelease` in `internal/model/store`
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** none
- **Known issue:** A write by another program to a worker's files on its disk, before their write-back from memory has ended, is found only at the next load or scrub; an engine that first opens a large file after its load could read those bytes.

## Symptom

As in [B643](B643-modified-disk-copy-replaces-memory-copy.md), but the other program writes before the worker's own last write. Every load still gets verified bytes.

## Cause

The worker's own writes change the same metadata.

## Options

| Option | Cost |
| --- | --- |
| Hash the files before the release | The next version waits for that memory, for up to 140 s at 140 GB and 1 GB/s. |
| Hash them after the release | A second pass over each version, which competes with the next one's transfer. |
