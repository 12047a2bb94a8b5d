# B125: Fresh starts of one version with different parameters go unnoticed

- **Status:** partly fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestFreshStartsThatDifferAreAMismatch`, `TestFreshStartThatDiffersFromTheReferenceDoesNotServe` (expected failure), and `TestNoServerStartsOnAStoredCheckpointWithUndefinedValues` in `internal/worker/engine/openai`
- **Changelog:** No engine starts on a stored version with two values of one tensor, and `status` reports `swap_mismatched` if two fresh starts of one version have different parameters.
- **Upgrade step:** If this release's `model push` refuses the current or the previous version's directory for two values of one tensor, roll out a repaired one before you update the workers.
- **Cost:** Each start of an engine that may swap takes a fingerprint: one request of 168 tokens, and one pass over the parameters. Each start also reads both copies of any repeated tensor.
- **Known issue:** If two engines that may swap load different parameters from the same verified, unambiguous files, as faulty memory could cause, `status` reports it, but both keep serving.

## Symptom

With a tensor in two shards, workers loaded different values. The outlier equaled its own fresh start and became the reference. The other engines
stopped and restarted, and `status` then showed nothing while one epoch served two models.

## Cause

An engine keeps the later of two values, and the order of a directory differs between machines. Only swapped engines were compared with the reference.

## Fix

A push refuses such files (B23). For versions that are already stored, the worker applies the same check to the directory that its command names, before it
unloads anything and before each start. A fixed order of loading was the alternative. It needs code inside each engine, and nothing says which value is the intended one.

Each fresh start also reports its fingerprint unless swaps are forbidden, and the leader turns a difference from the reference into a mismatch that names the worker.
Such a worker still serves. Its files are verified and unambiguous, and the platform names no CPU model, whose kernels may repack
parameters, so a refusal could keep healthy workers out of service for good.

## Verification

Without `judgeFreshStarts`, the first test gets no verdict. Without `checkCheckpoints`, the last test's inspection succeeds. The expected failure gives a fake engine
another fingerprint than the reference.
