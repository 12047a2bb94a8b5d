# B192: A push accepts a stopped download of block-quantized weights

- **Status:** fixed
- **Found by:** independent testing of 7157d46
- **Tests:** `TestStoppedDownloadOfTensorsWithShortRowsIsRefused` in `internal/model/integrity`
- **Changelog:** none: it completes the fix of B150.
- **Upgrade step:** none
- **Cost:** none

## Symptom

Ten of ten MXFP4 shards with a tail of zeros were pushed.

## Cause

B150's check took the last dimension as the row, and skipped rows under 64 bytes. Those tensors have a last dimension of 16 bytes.

## Fix

Inner dimensions are joined until a row has 1 KiB.

## Verification

The test fails without the fix. `storage/push_accepts_zero_tail_of_mxfp4_shard` and its control pass. Each still pushes 1 of its 10 files, within the misses that B150 names.
