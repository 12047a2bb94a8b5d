# B461: Without a reference engine, a small release hides stale state that is in no tensor of the model

- **Status:** fixed
- **Found by:** independent testing of 3c2789bf
- **Tests:** `TestStaleSwapWithinTheToleranceNeverServesWithoutAReference` in `internal/control/swapcheck`, `TestOrderedStartFirstSwapsFromRandomWeights` in `internal/worker`, `TestReferenceOnVLLM` in `internal/worker/engine/openai`
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** A scope's first reference engines need one more swap and fingerprint before they count. Without a reference, a scope whose logprobs vary between loads pays one further start, once, or two if no earlier load has shown that.

## Symptom

One layer computes with a copy of its weight in a closure. After a swap to a release that changes that weight by 0.3%, the engine's logprobs differ from an independent load's, and the fingerprints count as equal.

## Cause

The derived digest covers only the attributes of modules, and logprobs have a tolerance. 4536d6f7 also swapped each profile once from random weights, which made any stale copy large.
The [reference table](../reference-table.md) dropped that check.

## Fix

Until a reference of the scope has equaled a fresh start, it swaps from its random weights before its first load, and reports what the two fingerprints differ in.
The log entry that qualifies it then also bans the scope. No release waits for that swap, because a release waits only for qualified references.

- The ordinary load must equal a fresh start, so a machine that computes wrongly bans nothing.
- If the swap fails, or its parameters differ from the load's, only that reference fails. One corrupt read is no reason for a final ban.
- The swap is no vote: a ban by votes needs two machines, and a scope of 10 to 19 workers has one reference.

That left scopes without a reference. There the tolerance is now zero until a swap from random weights has passed. A swapped engine that equals the table only within the tolerance waits,
and the job orders that swap before a confirming start. If earlier starts already differ in their logprobs, the first confirming start includes it.

| Option | Verdict |
| --- | --- |
| Always do that swap before a scope's first confirming start | It doubles the first release of every small fleet, also where loads are bit-identical, as on CPUs. |
| A tolerance of zero wherever two starts were bit-identical | One autotuned kernel would then ban a healthy scope. |
| Make a waiting worker a reference | A fleet of one or two workers has none to give, and the gate dismisses it. |

The table could also hold a swap's own fingerprint as the accepted one, which that swap equals exactly. Swaps now vote last.

## Verification

On vLLM, `TestSwapFromRandomWeightsExposesAClosureInAReferenceOnVLLM` finds the closure, and a healthy swap from random weights equals a fresh start with one and two ranks.
In single runs outside the suite, ten vLLM workers with the closure were banned before any release, for a difference of 0.24, and a healthy compiled engine in BF16 had no difference.
`TestOnlyAnUnqualifiedScopesReferenceSwapsFromRandomWeights` covers the worker, and `TestStaleSwapFromRandomWeightsBansTheScopeBeforeAnyRelease` the ban.
On vLLM, the closure after a change of 0.3% is within the tolerance, and is not exactly equal. The further start has run only with the fake engine.
