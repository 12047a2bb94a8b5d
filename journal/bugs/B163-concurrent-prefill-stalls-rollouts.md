# B163: A first token of 400 ms stalls rollouts at 15% utilization

- **Status:** fixed
- **Found by:** independent testing of dbf114e
- **Tests:** `TestConcurrentPrefillIsNotReportedAsABacklog` in `internal/router/dispatch`
- **Changelog:** Rollouts and rollbacks no longer stall on a lightly loaded fleet whose engines prefill several prompts at once.
- **Upgrade step:** none
- **Cost:** In a router's first rollout under load, some tens of prompts start behind another although an engine is idle. On an engine that prefills one at a time, each waits for up to one prefill.

## Symptom

On 12 restarting workers with 400 ms to a first token, `rollout undo` was still stalled after 100 s: "119 open streams use 15% of 768 slots, which leaves too few workers".

## Cause

The planner took an engine with one prompt in prefill for fully occupied, so each version needed 80% of the workers. B48 corrected the same assumption only for routing.

## Fix

Routers scale the reported backlog by the share for which prompts were seen to delay each other.

That alone fails on a large site without affinity: one engine is always idle, so no prompt starts behind another, and the share stays at its initial 1. While it is unmeasured and
an eighth of the engines are prefilling, a router in a rollout now puts a prompt behind another.

## Verification

Both of the test's sites fail without the scaling, and the larger one without the placement. `rollouts/first_token_time_stalls_idle_fleet` passes.
