# B58: A rollback stays stalled after a start failure, or stalls without showing it

- **Status:** partly fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestRollbackToAVersionThatLoadsNowhereStallsUntilItLoads`, `TestRolloutRecoversAlthoughItsRemainingWorkerIsFaulty`, `TestRetriesOfAVersionThatLoadsNowhereAreRare` and `TestFullSmallFleetRollsBackOrShowsItsStall` in `internal/control/leader`; `TestWrongAnswerDoesNotAwaitARetry` in `internal/worker`; `TestFullSmallFleetRollsBack` (expected failure)
- **Changelog:** A rollout or rollback continues by itself once engines start again, and one that does not fit the load shows as stalled.
- **Upgrade step:** none
- **Cost:** While a version loads nowhere, a second worker reloads twice every 4 minutes (from the design).
- **Known issue:** Three workers that hold one version cannot roll back above about 75% utilization with long streams; the rollback shows as stalled, and needs `--accept-shedding`.

## Symptom

A rollback stayed stalled on old errors after engines could start again. On three workers at 90%, a rollback stayed `staging` without a wave.

## Cause

A worker that returned to the old version kept its failure, and the planner never assigned a failed worker. Near the limit, single plans fitted, and each restarted the stall timer.

## Fix

A worker reports that it awaits a retry, except after a wrong answer to a check. Once one worker succeeds, the leader assigns the others again. Until then one tries
at a time, at intervals of 30 s to 4 minutes. Letting the failure expire on the worker was rejected, because a broken worker would count toward the gate again.

A stall now ends only when a worker loads, or plans fit for 5 s without a drain. The full fleet still cannot roll back without refusals: its last worker keeps the longest streams,
and the other two cannot carry 90% within the queue timeout. It stalls, and names `--accept-shedding`.

A later attempt removed the planner's limit on the predicted delay. In the queueing model, the fleet then refused 178-345 requests at 90% in all 8 seeds, and up to 167 at 85%. Ending the old streams
would avoid that, but fails those requests instead.

The arithmetic for 173 streams on 3 workers of 64 slots: two workers serve 74% of the arrivals until the last old stream ends, after 60-90 s, which adds 16-23 s of delay. Before that,
one worker serves 37% for about 11 s, which adds 4 s more. The sum exceeds the queue's 20 s in any order of reloads.

Nor can a plan wait for a moment without a long stream, although `max_tokens` would show one. The queue covers the last worker for about 60 s only if the first 11 s cost nothing, and for 45 s with their 4 s and the
spread of the arrivals. About 4% of the open streams have over 45 s left, so none of 173 has at one moment in a thousand. Requests are served in order of arrival, so the queue's limit is the same for all of them.
What remains is to refuse requests, to cut streams, or a longer `rollout_queue_timeout`, and each is the operator's choice.

## Verification

The first test above fails on the code before the fix.
`rollouts/transient_load_failure_stalls_rollback_forever` passes: active 7 and 15 s after the fault. `rollouts/small_fleet_rollback_stalls` still exits 1, now with the state `stalled`.
The controls of these scripts pass.
