# B125: Fresh starts of one version with different parameters go unnoticed

- **Status:** partly fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestFreshStartsThatDifferAreAMismatch` and `TestFreshStartThatDiffersFromTheReferenceDoesNotServe` (expected failure)
- **Changelog:** `status` reports `swap_mismatched` if two fresh starts of one version have different parameters.
- **Upgrade step:** none
- **Cost:** Each start of an engine that may swap takes a fingerprint: one request of 168 tokens, and one pass over the parameters.
- **Known issue:** A version that an earlier release accepted with one tensor in two files can load differently on two workers; `status` reports that for engines that swap, but both keep serving.

## Symptom

With a tensor in two shards, workers loaded different values. The outlier equaled its own fresh start and became the reference. The other engines
stopped and restarted, and `status` then showed nothing while one epoch served two models.

## Cause

Only swapped engines were compared with the reference.

## Fix

Each fresh start reports its fingerprint unless swaps are forbidden, and the leader turns a difference from the reference into a mismatch that names the worker.
By default the reference now exists before any swapped engine serves, so an outlier stops none. A push refuses such files (B23).

Refusing to serve the differing start was not built. Either start can be the wrong one, and the platform names no CPU model, whose kernels may repack
parameters, so healthy workers could stay out of service for good.

## Verification

Without `judgeFreshStarts`, the test gets no verdict. `engines/duplicate_tensor_splits_epoch` was not rerun, because the push refuses its version.
