# B461: A small release hides stale state that is in no tensor of the model

- **Status:** open
- **Found by:** independent testing of 3c2789bf
- **Tests:** `TestReferenceOnVLLM/closure_after_a_small_release` in `internal/worker/engine/openai` (expected failure)
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** none
- **Known issue:** Stale state that is in no tensor of a model, such as a kernel's private copy of a weight, survives a swap and serves while it moves the fingerprint's logprobs by less than 0.01.

## Symptom

One layer computes with a copy of its weight in a closure. After a swap to a release that changes that weight by 0.3%, the engine's logprobs differ from the reference's, and the fingerprints count as equal.

## Cause

The derived digest covers only the attributes of modules, and logprobs have a tolerance. 4536d6f7 also swapped each profile once from random weights, which made any stale copy large.
The [reference table](../reference-table.md) dropped that check.

## Fix

None was built. A reference engine could swap from its random weights before its first load, and report that as a vote; fleets without one would stay exposed.
Or the tolerance could be zero in a scope whose independent loads are bit-identical, which needs measurements on GPUs.

## Verification

The test asserts that the logprobs differ, and expects the comparison to miss that.
