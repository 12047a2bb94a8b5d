# B341: A fingerprint misses a stale tensor, a permutation or an error in decoding

- **Status:** fixed
- **Found by:** injected faults at 4536d6f7
- **Tests:** `TestDescribeFingerprintDifference` in `internal/controlapi`; `TestReferenceOnVLLM` in `internal/worker/engine/openai`
- **Changelog:** Every comparison of two engines includes the tensors that they derive from the weights, is sensitive to the order of values, and judges decoding separately.
- **Upgrade step:** none: the reference table takes no fingerprint from 4536d6f7
- **Cost:** A fingerprint has two requests, with 19 steps in place of 8.

## Symptom

After a release that changed the weights by 0.3%, a stale copy of one layer passed with a mean difference of 0.0056. An error of 0.55 in decoding averaged to 0.023. The digest was equal after a permutation inside 1 KiB.

## Cause

Confirmations ignored the derived digest, because it covered scratch buffers. Only 7 of 167 logprobs came from decoding, and all had one mean. The digest hashed unweighted sums.

## Fix

The derived digest omits scratch buffers, and always counts. The 16 decode logprobs have their own mean. Each word is multiplied by a random number of its index. See [vllm-reference](../vllm-reference.md).

## Verification

The second test fails with unweighted sums, without the zeroing of new tensors, and if the digest includes buffers of zeros.
