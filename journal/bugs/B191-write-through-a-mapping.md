# B191: A push registers a mix of two checkpoints if a file is written through a memory mapping

- **Status:** fixed
- **Found by:** independent testing of 7157d46
- **Tests:** `TestWriteThroughAMappingFailsAPushThatUploadsNothing` in `internal/origin`
- **Changelog:** `model push` fails if a file changes through a memory mapping meanwhile.
- **Upgrade step:** none
- **Cost:** A push reads and hashes a local model a second time, during the upload.

## Symptom

A converter wrote the next checkpoint through a mapping while a push hashed the file. The push exited 0 with parts of both.

## Cause

A write to a mapped page that is already dirty changes no time of the file, and the upload reads only the blocks that the origins lack.

## Fix

The push hashes every block again while it uploads. If both passes agree, the files had that content between them. An `fdatasync` before the scan would be cheaper, but does nothing on tmpfs. Object stores need neither, because each read names an ETag.

## Verification

The test fails without the fix. `recovery/push_mixes_file_written_through_mapping` and its control pass.
