# B48: A rollout throttles engines whose first token takes a few hundred milliseconds

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestRolloutDoesNotThrottleEnginesThatPrefillConcurrently` and `TestRequestDoesNotTimeOutBesideAFreeSlot` in `internal/router/dispatch`; `TestPromptsDelayOthersOnlyAsFarAsTheyWereSeenTo` in `internal/router/prefill`
- **Changelog:** A rollout no longer queues and refuses requests on a lightly loaded fleet whose engines prefill several prompts at once.
- **Upgrade step:** none
- **Cost:** by design: two more atomic additions for each streamed attempt.

## Symptom
At 10% utilization and 400 ms to a first token, any rollout raised the median wait to 8 s, and some requests got 503 after 20 s.

## Cause
Routers took the whole time to a first token for exclusive use of the engine. During a rollout they gave a worker no request while that backlog exceeded
300 ms, so each worker took one request at a time. The resulting queue kept the rollout's rules in force.

## Fix
Routers measure how much a prompt is delayed by those ahead of it, compare that with the least delay of an engine that prefills one at a time, and scale
every backlog accordingly. That also applies to migrations, offers to other sites and low priority. Until they have measured it, a worker gets a second prompt.
A request that has waited for half of its timeout takes any free slot, so no estimate can cause a refusal.

A first attempt divided the delay by the number of prompts ahead. Evenly spaced prompts then made a serial engine look concurrent, and two tests of drains failed.
The planner's input was left unchanged, which is B163.

## Verification
Without the fix, waits in the first test pass its limit, and 9 of 40 requests start in the second. `requests/rollout_throttles_engines_with_slow_first_token` and its control exit 0.
