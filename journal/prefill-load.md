# The load of prefill, as the planner sees it

## The problem

On [720 workers](time-table-2.md), first tokens in a cutover at 65% had a p99 of 4.1-5.0 s. The fleets of 36 and 60 workers had 0.5-0.9 s.
Every plan preloaded 141 or 143 of 718 workers, and predicted a delay of 5.1 s. [The first run](time-table-1.md) had also preloaded 20%, and nobody had asked why.

20% is `1 - maxMeasuredPrefillShare / maxPrefillUtilization`. The routers had reported that prefill kept the engines at least 60% busy, and it was 30%.

A router summed each first token's latency, less a fixed part of at most one token interval. That counts the network, the router, and the wait behind other prompts as prefill.
The small fleets hid it, because their engines prefill 9 prompts a second, for 33-49 ms each. A worker with 906 slots takes 55 a second, for 5.4 ms each.
Each millisecond of overhead is then 5.5% of an engine, and the median first token took 68 ms instead of 55.

## Changes

1. **The load is bytes a second times the time for each byte.** It no longer includes any wait.
2. **The fixed part may exceed a token interval**, as far as the regression of the latency on the size shows that: by its intercept, less two standard errors.
   The limit had more than doubled the time for each byte, which also paces the migrations.

They were measured only together. The first alone would still use the inflated time for each byte, and the second alone would still count the waits.

| Rejected | Why |
| --- | --- |
| The intercept without a limit | With prompts of one size, or latencies that a slow host scatters, the slope is near 0, and prefill looks free. A new worker then gets all of its requests at once. |
| A limit of two token intervals | It only moves the overhead at which the error begins. |
| A lower `maxMeasuredPrefillShare` | A fleet that prefill really limits would give up workers that it needs. |

## Measurements

On the same 720 workers, only the routers were replaced, with 633cbcf1 and this change. Each row is one cutover with simulated engines, in seconds. They did not alternate.

| | Preloaded | Predicted delay | A drain | Longest queue | First token: p50; p99 |
| --- | --- | --- | --- | --- | --- |
| Before: late rollback | 143 | 5.1 | 2.0 | 126,000 | 0.69; 4.11 |
| After, with 20 workers still starting | 239 | 0.7-1.2 | 1.1 | 66,000 | 0.24; 3.65 |
| Before: urgent fix | 143 | 5.2 | 2.0 | 129,000 | 0.50; 4.27 |
| After | About 230 | | 1.3 | 33,000 | 0.13; 2.31 |

The fleet `overhead` of `test/cutover` has 36 workers and a like ratio of overhead to prefill. In virtual time, with one seed, its rollback fell from 8.7 to 7.1 s, and its p99 from 2.4 to 1.9 s.
It preloads 12 workers before and after, so it reproduces the slower drains and not the limit of 20%. `TestNetworkAndQueuesDoNotCountAsPrefill` has that arithmetic.

Fleets without that overhead gain nothing. In virtual time, the p99 at 65% went from 0.79 to 0.66 s, with one seed. At 85%, with three seeds, it was 4.1-4.9 s before and 4.3-4.9 s after,
and the queue ended after 36, 28 and 31 s before and **41, 28 and 34 s** after. Whether that is a cost or noise was not settled.

A test's engine sent an unmovable stream's first output a token interval early, which halved the measured prefill. The old sum hid that, because it ignored negative terms.
