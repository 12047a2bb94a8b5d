# B25: A push accepts damaged files

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestDamagedFilesAreRefused` in `internal/model/integrity`, `TestTruncatedGGUFTensorOfUnknownTypeIsComparedByRows` in `internal/model/tensor`
- **Changelog:** `model push` refuses tensor data of zeros, a shape that contradicts its length, text files that end with zeros, more leftovers of downloads, and truncated PyTorch files of the format before ZIP.
- **Upgrade step:** Repair or delete the file that a refused push names.
- **Cost:** none

## Symptom

A push accepted each of those files, and a GGUF that was truncated in a last tensor of unknown type.

## Cause

The checks read only headers, and knew few names of leftovers.

## Fix

Each case has a check. The size of a legacy PyTorch file is computed from the storages that its pickle names, by a scanner that builds no object. A GGUF's last tensor is compared
with any other of its type and row length. If there is none, nothing in the file gives its length; an engine that knows the type checks it at the load.

B150 covers a tail of zeros.

## Verification

Each case failed without the fix. The bug had no script. The fixture for a complete legacy PyTorch file was itself truncated, and is now a file that torch.save wrote.
