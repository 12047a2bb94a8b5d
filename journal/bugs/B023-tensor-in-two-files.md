# B23: A tensor in two files gives two answers at one epoch

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestTensorInTwoLoadedFilesIsRefused` and `TestCompleteAndOpaqueModelsPass` in `internal/model/integrity`
- **Changelog:** `model push` refuses a model in which two files that an engine loads have different values of one tensor.
- **Upgrade step:** Delete the leftover file that a refused push names. Stored versions are not checked; to check one, push it again and read the warning.
- **Cost:** none

## Symptom

Workers whose file systems listed the files in different orders gave different answers at one epoch.

## Cause

vLLM loads files in directory order, and keeps the last value of a tensor. The push collected the names, and never looked for a repetition.

## Fix

The push selects the files as vLLM's default loader does, and refuses a repeated name unless both tensors have the same type, shape and bytes. For PyTorch files it reads the
names from the pickle, and refuses any repetition. The files of ranks repeat names legitimately, and are not compared with each other ([B143](B143-leftover-named-like-a-rank.md)).

## Verification

All six cases of the test failed without the fix. `engines/duplicate_tensor_splits_epoch`, `dependencies/duplicate_tensors_differ_by_worker` and their controls pass.
