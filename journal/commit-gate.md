# The commit gate and control traffic

## Problem

The gate must be decided inside the state machine, from fresh reports. But every wait between the last block and the
commit adds to the rollout time, and the leader is often in the origins' site, whose egress sets the floor.

## What enters the log

Only a site's slot sums are logged, and only while they could pass the gate. Each worker's report stays in the leader's
memory, for status, stall reasons and preloading. A router sends those reports only when their hash differs from the one
that the leader last returned.

| Fleet | Steady | Every report changing, as during staging |
| --- | --- | --- |
| 12 x 5 | 6.2 kB/s (6.1-6.5) | 24 kB/s |
| 12 x 60 | 6.3 kB/s (6.1-6.4) | 220 kB/s (218-222) |
| 30 x 200 | 33 kB/s (33-34) | 1,860 kB/s (1,820-1,870) |

These are encoded renewals and responses before compression, at `baseline`, three runs of `BenchmarkControlTraffic`. The
second column is also what the steady state would cost without the hash. The steady figure grows faster than the number of
routers because each report has a byte counter for every other site.

## Latency

- The leader evaluates the gate on reports that it has received but not yet logged, and proposes the commit directly
  behind them. The state machine evaluates it again. This saves one commit, 114-250 ms in the lab, by construction.
- A router renews at once when the desired state changes, and when its capacity changes at or above 70%.
- Every control node pushes changes to every router. The state has no durations, so any node may send it, and a failover
  needs no new connection.

A wrong guess: to minimize latency, the first version proposed each renewal at once during a rollout. That made 24 entries
a second and about 42 kB/s of egress from the leader's site, 3.4% of a 10 Mbit/s cap. The entries of a cutover also queued
behind those fsyncs. Renewals now wait up to 200 ms, and any other proposal flushes them first.
[lease-fencing.md](lease-fencing.md) has the effect on the cutover.

## Choices that the design left open

| Question | Choice | Reason |
| --- | --- | --- |
| Can a rollback use reports from before its command? | No | It would save a commit and a round trip, but a worker may have unloaded the version since. |
| Do drained workers leave the denominator? | No | Draining 31% of a site would otherwise pass the gate with 48% of its slots. |
| Is `stalled` logged? | No | It depends on each worker's progress. The cost is that a new leader shows `staging` for 15 s. |
| What is progress? | A new maximum for some worker | With plain increases, one worker that keeps restarting would hide a stall. |
| Does a second `rollout undo` go forward again? | No | An idempotency key does not cover an operator who repeats the command after a timeout. |
| Are rejected commands remembered too? | Yes | Calls are hedged, so a delayed duplicate could succeed after the operator saw it fail. |
| Does a rollback wait only for the minimum? | Only with `--urgent` | A rollback that skipped preloading refused 3,849 of 57,079 requests at 40% utilization. See [waves.md](waves.md). |
