# B251: A swap leaves the earlier version's NaN in the KV cache

- **Status:** fixed
- **Found by:** a lead from independent testing, reproduced at ecccb426
- **Tests:** `TestVLLMKeepsNoNaNOfTheEarlierVersionInItsKVCache` in `internal/worker/engine/openai`
- **Changelog:** A swap of weights zeroes vLLM's KV cache.
- **Upgrade step:** none
- **Cost:** Each swap writes the KV cache's memory once.

## Symptom

After a swap to a version with one infinite weight, one probe and a swap back, vLLM's KV cache held 128 NaN. The answers were right, because the CPU kernels
of the tests never read the unused part of a block. A kernel that masks that part by multiplication would spread them into the answers of the good version. None could be run without a GPU.

## Cause

The reset of the prefix cache frees blocks, and keeps their content. A fresh engine has zeros.

## Fix

Each rank zeroes its cache after the reload.

## Verification

The test counts the NaN on vLLM, and fails without the fix.
