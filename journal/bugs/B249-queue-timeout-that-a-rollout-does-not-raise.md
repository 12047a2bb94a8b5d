# B249: A rollout refuses requests unless `rollout_queue_timeout` exceeds `queue_timeout`

- **Status:** fixed
- **Found by:** a review of ecccb42
- **Tests:** `TestRolloutMayUseAllOfATimeoutThatItDoesNotRaise` in `internal/router/waitqueue`; `TestWaveFitsAShortQueueTimeoutIfItsWorkersAreLate` in `internal/control/planner`
- **Changelog:** A rollout no longer refuses requests because `queue_timeout` is at least `rollout_queue_timeout`, or because both are short.
- **Upgrade step:** none
- **Cost:** None with the defaults. If both timeouts are under 6.25 s, a rollout takes more waves, and a nearly full fleet can stall sooner. With 750 ms, one took 10-17 s instead of 9-14 s.

## Symptom

At 65% utilization, a rollout and its rollback refused 129-199 requests with `queue_timeout: 20s`, and 11-29 with `rollout_queue_timeout: 0s`.

## Cause

Routers report the longer timeout, and the leader plans delays of up to 85% of it. But a router took a queue for planned only if
`rollout_queue_timeout` was the longer one. Otherwise it refused new requests after a quarter of the timeout, as in overload.

Waves also count on workers that have yet to load, and those can be over 1 s late. The part of the timeout that is left for such errors was 300 ms.

## Fix

Routers treat the longer timeout as the rollout's. The planner adds the part of 2.5 s that the queue cannot cover to each worker's load time.

## Verification

Each test fails without its half of the fix. The runs had two sites of four workers with 32 slots, as real processes. With `queue_timeout: 20s`, three of three
refused nothing. With `rollout_queue_timeout: 0s`, the routers' fix alone left 4-26 refusals in three runs. With both, eight of nine runs refused nothing.
The ninth refused 8 requests in a burst to 78% utilization, which docs/rollouts.md permits.
