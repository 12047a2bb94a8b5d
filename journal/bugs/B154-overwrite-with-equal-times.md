# B154: A push registers a mix of two checkpoints if a file is overwritten with its size and time

- **Status:** fixed
- **Found by:** independent testing of dbf114e
- **Tests:** `TestOverwriteThatKeepsSizeAndModificationTimeIsDetected` in `internal/model/manifest`
- **Changelog:** `model push` fails if a file is overwritten meanwhile, even with the same size and modification time.
- **Upgrade step:** none
- **Cost:** A `chmod` of a file, or a new hard link to it, also fails a running push, which can be repeated.

## Symptom

While a push hashed a directory, `cp -p` overwrote the weights with another checkpoint of the same size and modification time. The push exited 0, and the version began with one checkpoint and ended with the other.

## Cause

A file's revision consisted of its device, inode, size and modification time. The upload hashes each block again, but the origins already had the old blocks, so those were not read twice.

## Fix

The revision includes the change time, which a writer cannot set. Hashing the file again after such a change would tolerate a `chmod`, but is more code for a failure that is explicit and rare.

## Verification

The test fails without the fix. `recovery/push_mixes_file_with_same_mtime` and its control pass.
