# B461: Without a reference engine, a small release hides stale state that is in no tensor of the model

- **Status:** open
- **Found by:** independent testing of 3c2789bf
- **Tests:** `TestReferenceOnVLLM/closure_after_a_small_release,_without_a_swap_from_random_weights` in `internal/worker/engine/openai` (expected failure)
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** A scope's first reference engines need one more swap and fingerprint before they count.
- **Known issue:** In a scope that has never had a reference engine, as in a fleet of under 10 workers, stale state that is in no tensor of a model, such as a kernel's private copy of a weight, survives a swap and serves while it moves the fingerprint's logprobs by less than 0.01.

## Symptom

One layer computes with a copy of its weight in a closure. After a swap to a release that changes that weight by 0.3%, the engine's logprobs differ from an independent load's, and the fingerprints count as equal.

## Cause

The derived digest covers only the attributes of modules, and logprobs have a tolerance. 4536d6f7 also swapped each profile once from random weights, which made any stale copy large.
The [reference table](../reference-table.md) dropped that check.

## Fix

It is fixed for scopes with a reference engine. Until one has equaled a fresh start, a reference swaps from its random weights before its first load, and reports what the two fingerprints differ in.
The log entry that qualifies it then also bans the scope. No release waits for that swap, because a release waits only for qualified references.

- The ordinary load must equal a fresh start, so a machine that computes wrongly bans nothing.
- If the swap fails, or its parameters differ from the load's, only that reference fails. One corrupt read is no reason for a final ban.
- The swap is no vote: a ban by votes needs two machines, and a scope of 10 to 19 workers has one reference.

A scope stays exposed if it has under 10 workers or no spare one, if its first two references fail, or while a release precedes its first reference. A later ban stops no swapped engine that equals the table.
The recommended fix is that of 4536d6f7: the scope's first confirming worker starts with random weights, swaps, and then starts again. That costs one more start for each scope.
Or the tolerance could be zero in a scope whose independent loads are bit-identical, which needs measurements on GPUs.

## Verification

On vLLM, `TestSwapFromRandomWeightsExposesAClosureInAReferenceOnVLLM` finds the closure, and a healthy swap from random weights equals a fresh start with one and two ranks.
In single runs outside the suite, ten vLLM workers with the closure were banned before any release, for a difference of 0.24, and a healthy compiled engine in BF16 had no difference.
`TestOnlyAnUnqualifiedScopesReferenceSwapsFromRandomWeights` covers the worker, and `TestStaleSwapFromRandomWeightsBansTheScopeBeforeAnyRelease` the ban.
The expected failure compares a small release without that swap: it asserts that the logprobs differ, and expects the comparison to miss that.
