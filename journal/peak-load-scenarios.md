# Measuring cutovers and failures at peak load

## Problem

The targets bound the slowest first token and the longest token gap, in hundreds of milliseconds. One stall of the
host decides such a figure, and a 12-site lab is about a hundred processes. `scenarios/traffic/` had to keep the
utilization and the traffic shape, and still measure the system instead of the host.

## What we tried

| Fleet | Result |
| --- | --- |
| 12 x 10 workers x 64 slots, 473 requests/s, on a shared machine | Void: the generator itself sent requests up to 3.2 s late. |
| 12 x 5 x 32 slots, 118 requests/s, seven cases at once on 32 idle cores | Void, up to 3.6 s late. We had estimated 2 cores for a case, and it took 4.5. |
| The same with `GOMAXPROCS=1`, or pinned to six cores | No change: about 4.2 cores. |
| Four or five cases at once, after idle links were made to wake less often | Usable: the median first token is usually 53 ms, of which 50 are prefill. |

The cost is wake-ups: at 24,000 tokens/s one lab made about 150,000 context switches a second. Read the report's
"generator send delay" before any other latency. Small sites are the harder case for routing, because their load
varies more relative to their capacity.

Prefill is constant in these scenarios. With a prefill rate, the slowest first token would be the longest prompt.

## What the scenarios found

The "before" figures are single runs on a busy host. [measurements.md](measurements.md) has the final ones.

| Before | Cause | Change |
| --- | --- | --- |
| A healthy cutover delayed first tokens by 572 ms, and raised the p99 over 30 s by 263 ms. | Every router paused for the farthest round trip plus the commits. A pause of P raises that p99 by about P - 300 ms, so the p99 target needs P <= 400 ms, which is stricter than the 500 ms target. | Renewals are batched, and routers near the leader pause later. |
| One stream was cut when all workers of a site crashed. | It resumed on each dying worker in turn, and reached its limit of attempts. | Simultaneous crashes do not count toward the limit. |
| At twice the capacity, the p99 refusal took 1.75 s with a queue timeout of 1 s. | The deadline started late, and a spill could begin just before it. | The deadline accounts for spill attempts, and the timeout is 750 ms. |

## Cases that must not share a host

Five cases at once is not always usable. Beside `overload`, the code trace and a third lab, `spill-during-transfer` missed its
limit of 100 ms in five of six runs, by up to 160 ms, and its generator's p99 send delay was 39-110 ms. The surge and the transfer
overlap in time. One further set of six runs without those labs added 2-55 ms, with a send delay of 1-2 ms.

## Bursts

`steady.yaml` scales the code trace's interarrival CV of 13 down with the fleet. Unscaled, the local share depends on a site's
slots: 55% with 160, 93.9% with 1,280 and 98.7% with 2,560 (medians of three runs). Only the smallest fleet refused requests,
0.22% of them. `bursts.yaml` is the largest size that we ran, still a twentieth of a full-size site.
