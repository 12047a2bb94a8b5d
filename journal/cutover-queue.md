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

RESULTS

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
