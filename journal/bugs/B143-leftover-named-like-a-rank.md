# B143: A leftover that is named like a rank's file gives two answers at one epoch

- **Status:** fixed
- **Found by:** independent testing of e3690c9
- **Tests:** `TestTensorInTwoLoadedFilesIsRefused` in `internal/model/integrity`
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** none

## Symptom

`model_ep2.safetensors` beside `model.safetensors` was pushed, and two vLLM workers gave different answers.

## Cause

The fix of B23 exempted every file whose name had `ep`, `pp`, `mp`, `tp` or `rank` and a digit.

## Fix

Files count as ranks only if their numbers run from 0 without a gap, and `ep` no longer marks one. Rank 0 is still compared with every other file.

## Verification

The three new cases failed without the fix. `dependencies/leftover_named_like_rank_splits_epoch` passes.
