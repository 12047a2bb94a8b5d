# B47: A release that hangs or is slow blocks its own rollback

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestHungReleaseDoesNotBlockItsReplacement`, `TestSlowReleaseDoesNotBlockItsRollback`, `TestRollbackOfSlowTokensAllowsForTheFirstToken` and `TestSlowFirstTokenDoesNotPermitShedding` in `internal/control/leader`; `TestOnlyAnAbnormalVersionIsReportedOutsideABake` in `internal/bake`; `TestLengthOfAnUnstreamedResponseReachesTheBakeSample` in `internal/router/dispatch`
- **Changelog:** A release whose requests hang, or are several times slower, no longer stalls its rollback, and a hanging one does not stall a rollout forward.
- **Upgrade step:** none
- **Cost:** Such a rollback refuses requests without `--accept-shedding`, but only while the old version fails them too. A router that sees such a version adds about 5 kB to each renewal during the rollout.

## Symptom

At 30% load, `rollout undo` of a hanging release reloaded no worker, and the status blamed the load.

## Cause

The planner counted the hung requests as demand for which the old version had to keep its workers. Only a bake's rollback could shed.

## Fix

The leader runs the bake's comparison on the outgoing version of any rollout (`leader/outgoing.go`). If it hangs, or is slow and fills every slot, half of
the workers reload. If its tokens are slow and it has slots left (B138), a rollback reloads the workers that the same requests need on the faster version, without a refusal.
A rollback also stops waiting once 10% of the requests are refused, which needs no baseline and works with older routers. B66 restarts the hung requests.

Unstreamed responses at first could not be told from longer ones, so their rollback stalled while slots were left. Routers now also sample a response's latency divided by its tokens.
A bake does not test that, because it includes the prefill.

The count of stalled streams was rejected as evidence: it includes a healthy engine's long prefill, and omits unstreamed requests.

The first attempt passed in the model, but took 58 s on real processes, because routers sent their samples only during a bake. They now also send them
during a rollout if they see such a version, and the model uses the same function.

Taking that single step even where waves fit was at first rejected: if first tokens take 3 s on both versions, the token interval overstates the slowdown,
and 18 workers in the model refused 2,363 requests where waves refused none. The estimate now leaves the median first token out of the slowdown, and the step replaces
a forecast of several rounds. Six workers with 60 s restarts roll back in one restart instead of over two. The 18 workers keep their waves and refuse nothing; without the correction they refuse 136-2,624.
Permitting the step after the first wave too refused 65 there, so it must be the first.

A slowdown below 2.5 still counts as load, and can stall a rollback visibly. In a rollout forward, hung unstreamed requests hold a draining worker for up to `token_timeout`.

## Verification

The first test above fails on the code before the fix.
`rollouts/hung_release_stalls_its_own_rollback` passes, also with `--client-ids` (18 s, with 15 s restarts) and `--slow` (30 s), and so does
`rollouts/forward_rollout_keeps_hung_requests`. The tests cover 3 to 24 workers, loads of 2 to 60 s, 10-70% utilization, client IDs and unstreamed requests.
The control of the first script passes; the others were not run.
