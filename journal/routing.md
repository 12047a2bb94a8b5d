# Routing

## Problem

Several routers share a site's workers with no leader. They must keep a conversation on the worker that has its
prefix cached, use every slot, hide failures, and refuse quickly past capacity. docs/routing.md has the result.

## Affinity

[A shared prefix index](prefix-index.md) has since replaced this.

A prefix tree in each router knows what each worker has cached, but needs a bound, and differs between routers.
Rendezvous hashing of the conversation's opening messages needs no state, so that was built, with a load bound for
Zipf traffic. In `scenarios/traffic/prefix-affinity.yaml` 82% of requests reach their own worker. Cached prompt tokens
rise from 33% to 53%, and the median first token falls from 57 to 23 ms. The tree was not built or measured.

## Ejection

The mean first-token time depends on prompt lengths, and would eject a worker for its conversations. The router uses
the minimum of a window, beside the mean token interval. An ejected worker remains a last resort, so a wrong ejection
costs latency but no capacity.

## What failed

| First version | What happened | Now |
| --- | --- | --- |
| A stream fails after four failed attempts | When a site's workers were killed together, a stream resumed on each of them before the router saw it die, and was cut although other sites had its version. | Connection losses within 5 s count as one. Engine failures each count, because the request may cause them. |
| Heartbeats at 4/s and probes at 1/s on every link | An idle 12-site lab used about 5 cores. | Idle links ping once a second and probe every 4 s. Busy ones probe once a round trip. |
| Spill is limited only by the other site's spare slots | Nothing but the 32 MB send queue bounded prompts on a capped link. This was found by reading, not by a run. | Probes queue behind prompts, and 300 ms over the shortest round trip stops new spill. |
| The queue's deadline starts at the first refusal, and a refused request rejoins at the back | At twice capacity 181 of 182 possible requests/s completed, but refusals took 1.75 s at p99 with a 1 s timeout. | The deadline starts on arrival, no retry goes to a site that cannot answer in time, a refused request rejoins at the front, and sites keep 3% of their slots. These changed together. |
| A router without an epoch refuses at once | The first `rollout start` returned before a distant router knew epoch 1. | The request waits up to the queue's timeout. |
