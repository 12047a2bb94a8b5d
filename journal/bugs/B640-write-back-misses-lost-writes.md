# B640: An origin deletes its coded log although the write-back has lost blocks

- **Status:** fixed
- **Found by:** independent testing of f4f5eec8
- **Tests:** `TestFailedSyncInvalidatesEveryLaneOfALogsWriteBack` and `TestFileThatIsRecreatedDuringTheWriteBackIsWrittenAgain` in `internal/model/store`
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** none

## Symptom

One fsync fails during the write-back, or a file is deleted and a scrub recreates it. The version becomes durable with zeros in its files, and the log is deleted.

## Cause

Eight lanes write to the same file, and each then opened a new descriptor for its fsync. Linux drops all pages of a failed write-back, and does not report
an error that was already reported to a descriptor that is opened later. A lane also fsynced by path, whichever inode had received its writes.

## Fix

A lane opens one descriptor before its first write, and writes and fsyncs through it. Its blocks leave the log only if the path still names that inode.
Both cases were reproduced on modeled disks only.
