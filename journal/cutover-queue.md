# The queue of a cutover, and its limit

## Problem

On 3 sites of 12 workers with six routers each, a rollback took 7-11 s. Its p99 first token was 1.1-2.9 s at 65% utilization, against a target of 2 s, and 8.4-9.1 s at 85%, against 6 s.
The median at 85% had risen from 2.5 s to 4.4 s [with the slot claims](slot-claims.md#alternating-runs).

## The limit

Let the fleet have 1 slot, of which `u` is in use, by streams of mean duration `T`. A worker serves nothing for `S` seconds.

- Each slot loses `S` seconds, and only `1 - u` is idle, so a cutover lasts at least `S / (1 - u)`: 11 s at 65%, and 27 s at 85%.
- At the old version's last admission it holds `u`, so the new one has at most `1 - u` for the next `S` seconds. Some request therefore waits for `S - T (1 - u) / u`, whatever the plan.
- An empty worker fills only as fast as it prefills. Here 150 prompts take 4.9 s, which is longer than the swap.

The table integrates those three in steps of 0.1 s, with log-normal durations of mean 10.6 s, and prefill that keeps an engine 30% busy at 65%. Old streams are packed at once and at no cost.
Each cell has the longest wait, the median from the first reload until 20 s after the activation, and the end of the queue, in seconds.

| Utilization | `S` = 4 s, free prefill | With prefill | In 34 whole workers | `S` = 5.5 s, in 34 workers |
| --- | --- | --- | --- | --- |
| 65% | 0 | 0 | 0 | 0 |
| 85% | 2.1; 0.2; 15 | 3.4; 1.3; 21 | 3.6; 1.5; 23 | 4.7; 2.5; 33 |
| 93% | 3.2; 2.3; 44 | 5.1; 3.5; 60 | 5.4; 3.9; 91 | 6.7; 5.2; 107 |

At 85%, each further second between room for a worker's streams and its first new request costs 0.8 s of the longest wait, and 6 s of queue. At 65% the limit needs 30% of the workers preloaded, for their prefill; 20% give 1.3 s.

**No plan is much better than the greedy one.** After the commit an idle old slot is useless, so every worker should leave at once. The only other choice is how much to preload, at the cost of a queue before the commit:

| Preloaded share at 85% | 9% | 12% | 15% | 17% | 20% | 25% | 35% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Longest wait, s | 4.04 | 3.73 | 3.48 | 3.44 | 3.40 | 3.40 | 3.72 |

A margin costs 0.1 s for each percent, and preloading beyond the idle slots gains under 0.1 s. Waves would spread the loss over 27 s with no wait, but need client IDs.

**The median's regression was the references, not the claims.** Two reference workers of 36 raise the same traffic from 80% to 85%. With `S` = 7 s, the model's median rises from 2.5 s to 4.0 s.
4536d6f7, which has neither, had a median of 4.1 s and a p99 of 9.4 s in one run at a true 85%.

## Where the cutover departed from it

Each worker's state and streams were sampled four times a second, in builds with temporary logging.

| Finding | Evidence |
| --- | --- |
| Routers took prefill for free. They subtracted a token interval of 200 ms from a first token of 90 ms. | They reported 290 slots of prefill for a true 2,000. A new worker got 150 requests at once, so requests of one site and instant waited 1.8-9.2 s around a median of 5.7 s. |
| For the same reason, a site drained all its workers at once. | At 65% the first was empty after 4.4 s, and 1,261 targets of 2,888 migrations were late. |
| The second round was assigned after the activation, and its streams built their reserves only once they had slots. | Its first workers were ready 6.3 s after the activation, instead of 4.5 s. |
| The old version kept a margin of 3%, rounded up to workers. | 4 of 34 workers were preloaded at 85%, and 200 slots were idle until the commit. |
| A drain's last streams were those whose target had been late. | Nearly all streams that remained after 1 s had been late once, and then needed a reserve of 1.2 s. |

## Changes

1. **Prefill by regression.** The fixed part of a first token is the intercept of its latency over the prompt's size.
2. **Backlogs of all routers**, which came with the prefix index.
3. **A reserve for the target's actual backlog.** It fills while the stream waits for a slot, and a site starts migrations at up to twice the rate of its prefill, spread over half of the workers.
4. **Earlier drains:** 2 s before there is room, from the last wave's commit on, and into the margin of a step that queues anyway.
5. **Later drains** of the workers that the new version does not need.
6. **A reserve for 8 racing prompts**, instead of 2.

Each row is one run on five cores with simulated engines and round trips, and none failed a request. Short runs end 34 s after the command. The random load differed by up to 5% between runs, which
at 85% is worth about 1 s of the p99. Cells have the rollback, the median and p99 first token in seconds, and the late targets.

| Build | 65% | 85% |
| --- | --- | --- |
| Before, short | 10.4; 0.21; 3.2; 1,261 | 8.1; 4.2; 8.7; 928 |
| 1, short | 8.3; 0.23; 1.6; 194 | The cores were saturated |
| 1-5, short | 7.3; 0.18; 1.2; 41 and 7.7; 0.18; 1.1; 96 | 7.1; 3.5; 5.7; 69 |
| 1-5 and a reserve for 6 prompts, short | 7.2; 0.14; 0.7; 65 and 7.7; 0.13; 0.8; 116 | |
| The same without 4, short | | 7.2; 3.8; 5.9; 0 |
| All, with 140 s of load | 6.5; 0.16; 1.2; 15 | 6.3; 3.7; 5.6; 0 |

At 93% all changes gave 6.4 s, 5.5 s and 7.3 s. Four sites of the main job's five workers, which two references leave at 72%, gave 6.7 s, 1.2 s and 3.4 s. Its twelve sites were not run again.

- **Change 1 gains most at 65%, and 1-3 together nearly all of the p99 at 85%.** Changes 2 and 3 were compared only on saturated cores, where 1 and 2 gave a p99 of 7.5 s, and 1-3 gave 6.6-7.6 s.
- **Change 4 gains 0.2 s, which is within the noise.** In the leader's queueing model, whose migrations need no reserve, it costs 0-1 s of the longest wait at 80-90%,
  but five rollbacks of small sites or full fleets fell from 11.4-12.4 s to 5.8-7.3 s. Two with pinned or 40 s streams rose by 3.2-3.5 s. Those figures include change 5.
- **Change 5**, in that model, lowers the migrations for each open stream from 1.1 to 0.7 at 40%, from 0.96 to 0.75 at 55%, and from 0.98 to 0.87 at 65%. None of its 110 cases refused a request, before or after.

**What stands in the way.** The p99 at 85% is 1.6 times the limit. The queue ended after 48 s, or 42 s after the activation, against a target of 35 s and a limit of 23 s. In the model, that is an `S` of about 7 s.
Drains and half-empty old workers add about 1.5 s to the swap. The rest was not isolated: late in the queue, 170-600 slots of the new version were still free while their engines prefilled, and random arrivals move its end by several seconds.

## What failed

- **A lead of 3 s.** Up to five workers of a site drained at once, and their free slots were lost to the first. The longest queue was 3,010, against 2,443 with 2 s, on saturated cores.
- **The lead of 2 s for a third version's streams.** The projection lets no drain wait for room, so a wave started early, and requests waited 1.3 s in the model. They keep 0.8 s.
- **Preloading the margin in any step.** With loads that took 44 s instead of the forecast 4 s, requests waited 3.9 s in the model, and a fleet that prefill limits took 51 s instead of under 30 s. It now needs a load of that version that has been timed, and keeps the margin for prefill.
- **Letting a rollback commit before the last sites' first swaps**, if the other sites could carry the load. It would hide the activation's 0.6 s, but a version that no longer loads in one site would then take that site out of service.
- **Racing routers as the only cause of late targets.** An immediate report of each migration, and jitter in the passes, showed no gain by themselves: 2-116 late targets, against 65. On five cores a router
  saw another's prompts up to 30 ms late. Both stay, because they cost six small frames for each migration and remove the race that is not the processors'.
- **Ten fleets on 32 cores**, or a compiler beside one fleet, gave send delays of 0.1-2 s, and p99 first tokens that were seconds too high. A fleet at 85% needs five cores.

## Small fleets

| Case | Cause | Change |
| --- | --- | --- |
| `2-sites-of-3-at-80` took 89 s | The confirming start needs one worker of six for 24 s, and the plan waited for a dip of the load. | Requests may wait for a third of the queue's limit meanwhile. With starts of 180 s that frees only 2% of the slots. It took 45 s, and `3-workers-at-70` 27 s instead of 101 s, in one run each. |
| `waves-at-90` refused 5 requests | A reference that was selected at no load left 98% utilization, for 30 s and then a start. | It returns after 3 s of such a load, unless a cutover explains that. Requests were still refused during its start ([B500](bugs/B500-load-outruns-a-returning-reference.md)). |

B58, B204 and B250 stay open, and their files have the arithmetic. B47's remaining case is a choice.

## Alternating runs

fb1c0ab2 and 4536d6f7 ran the same scenario alternately, with 140 s of load and simulated engines and round trips. Each fleet had 8 cores of a quiet 32-core AMD EPYC VM, and a p99 send delay of at most 2 ms.
No request failed, and no promise was broken. Cells have the rollback, the median and p99 first token, and the arrival of the last request that waited over 1 s, in seconds.

| Build | Run | 65% | 85% |
| --- | --- | --- | --- |
| 4536d6f7 | 1 | 9.15; 0.14; 2.45; 21.3 | 7.87; 3.05; 8.38; 39.4 |
| | 2 | 9.97; 0.11; 1.01; 20.0 | 10.24; 2.36; 7.74; 44.3 |
| | 3 | 9.18; 0.13; 1.79; 19.5 | 8.73; 2.55; 7.74; 37.8 |
| fb1c0ab2 | 1 | 6.62; 0.11; 0.49; none | 5.82; 3.87; 5.75; 47.6 |
| | 2 | 6.23; 0.16; 0.91; 14.1 | 6.12; 3.79; 5.64; 45.9 |
| | 3 | 7.10; 0.13; 0.61; 15.3 | 6.67; 3.65; 5.75; 46.6 |

One rollback missed 7 s, and every queue at 85% missed 35 s. By the timeline, the last router's queue ended after 7.0, 15.5 and 16.2 s at 65%, and after 49.8, 47.7 and 49.1 s at 85%.

**For the same traffic, the median and the queue at 85% are worse than 4536d6f7's.** It has no reference engines, so its 36 serving workers are at 80%. At a true 85%, its one run had a median of 4.1 s and a queue of 52 s,
and workers refused 44% of its attempts.
