# B630: Low priority fills the KV memory, and other requests spill and wait

- **Status:** fixed
- **Found by:** independent testing of the load in tokens, before its release
- **Tests:** `TestKVMemoryOfLowPriorityIsFreeForOtherRequests` in `internal/router`; `TestWorkerPreemptsOnlyAsMuchKVMemoryAsARequestNeeds` in `internal/worker`
- **Changelog:** A worker preempts streams of low priority when another request needs their KV memory.
- **Upgrade step:** none
- **Cost:** One more number in each report of a worker's prompts.

## Symptom

Two sites of six batched fake engines with 100,000 KV tokens served prompts of 6,000 tokens in about half of that memory. Beside a flood of low priority, 63% of those requests
spilled instead of none, their p99 first token rose from under 2 s to 10.6 s, and a rollout took 25 s instead of 11 s. Both runs shared saturated cores.

## Cause

Low priority took all usable KV memory, and only a lack of slots preempted it. Every worker was thus saturated for other requests, and took no migration.
Each site still offered that memory to the other, so they exchanged their requests, which then waited in the engines.

## Fix

A worker reports the KV memory of its preemptible streams, and ends them for a request that needs it. Routers count it as they count preemptible slots.
Low priority leaves a headroom of 5%, including its own prompt.

## Verification

In one run of that fleet, no request spilled before the rollout, the p99 was 1.9 s, and the rollout took 8 s. Low priority completed 1.9 requests a second instead of 2.1,
and 116 of its streams were cut instead of 44, because one prompt exceeds the headroom of so small a memory.
