# Preparing a release with sleeping engines

## Problem

A release that cannot swap restarts every engine in 180 s. At 65% utilization, a third of the workers can restart at once, and clients without IDs must move together.
So the rollout stalled, and when it was forced it refused 18% of the requests, as did its rollback. [Sleeping engines](sleeping-engines.md) let a worker hold both engines.
This entry is about which worker starts when.

Unless marked, figures are from the leader's queueing model (`TestMeasureCutovers/sleep`): 6 sites of 8 workers with 40 slots, no client IDs and no transfer, 180 s starts, and a sleep and a wake of 4 s each.

## Options

| Option | Result at 65% | Verdict |
| --- | --- | --- |
| Waves | 541 s with IDs, and 527 s back; a stall without | Kept for engines that cannot sleep |
| Rounds in the replicated state, with a new kind of assignment | Not built | Each fault would need a transition. A worker that sleeps whenever its assignment changes needs neither. |
| A phase of the planner that reads only reports | 580-584 s, and 9.8 s back | Chosen. An abort, a failover and a crash need no code. |
| The same, with only enough prepared workers for the load | 533 s (one seed); a site lost 20 s later delays requests by 13.4 s instead of 3.9 s | Rejected. It saves no whole round, and the wait nears the queue's timeout. |
| The same, without a trial of a wake | 581 s; 10,148 requests refused if the new engine cannot wake | Rejected |

## Why three rounds

The limit is two starts: 35% of the workers twice covers 65%. Two margins stand in the way. The load of 31.2 workers needs 33 for its random arrivals, so 15 are spare, and two rounds prepare 30.
The cutover needs 36 or 37, because a site that is lost just after it cannot be replaced within 180 s. Two rounds suffice up to about 60%.

The margin for a lost site is needed only once. During the preparation the spare workers are that margin, because they return in one wake. With it, 11 workers would be spare, which takes four rounds (calculated).

A round takes about 195 s: a drain, a sleep and a start, and then a sleep and a wake before the next worker may drain. Overlapping that drain with the wake would save 8 s a round, at a shortage of
up to 20% for that long, and was not built. The last round's engines stay awake, so the first wave follows its end in about a second.

## Decisions

- **Turns, not rounds.** Each worker passes its share of the spare slots on by itself, so the sites with an origin keep their lead. With files after 7 s in two sites and 50 s in the others,
  12 seeds took 585-597 s. Equal arrivals would take about 630 s.
- **More is started than is required**: 3% and two standard deviations. With 4% alone, a dip of a small fleet's load at the end of a round cost it 30 s, with starts of 60 s.
- **The load is a mean that follows rises.** The 15 s mean alone started too many workers while traffic ramped up, and the first peak aborted them.
- **Starts are aborted late**: at 95% of the mean load, or at a wait of 1 s. Random arrivals [still cause some](#aborted-starts).
- **References keep their role.** With two of them, 46 workers take 600-629 s. Dismissing them would add two starts a round, but an urgent fix after an abort would then wait 180 s for its confirmation.
- **`--stage-only` prepares every worker**, because the load at the promotion is unknown. Reporting it as staged earlier would let a promotion find the spare workers in the middle of a start.
- **Estimates use the planner itself**, on a fleet that serves one version, merged to 250 workers. The test requires them within 15% of the model's rollout, and within 3 s of its rollback.

## What failed

- **The trial of a wake was missing at first.** The last round is awake, so the wave committed although no new engine had ever woken. The trial is the leader's only memory; a successor repeats it.
  Requiring it whenever any engine slept then cost up to 40 s at 40% load, so it applies only if the awake engines cannot carry the load.
- A site's sums say that some start has ended, not whose. Returning the worker that the leader guessed would abort a start, so only its own report counts.
- The planner corrected every load by the median error of the finished ones, and raised it to the median age of the running ones. Both now exclude wakes, which a start of 170 s would turn into a stall.
- Selecting each worker from all candidates took 2 s for 6,000 workers. One queue for each site takes about 20 ms.

## Aborted starts

Without any fault, 9 of 24 seeds at 65% abort 3-6 starts. The margin for random arrivals is 3% above the mean load, which is 33 workers. But a start begins whenever the 15 s mean permits one, and outlasts that dip,
so the old version ends on the 31 or 32 workers of the lowest estimate, at 98-100% of their slots. A queue of 1 s then builds up within minutes, and the return of workers is sized for that peak.

| Option, 24 seeds, files after 7 s and 50 s | Seeds with aborts | Seeds over 600 s | Slowest | Longest delay |
| --- | --- | --- | --- | --- |
| As it is | 9 | 5 | 625 s | 3.0 s |
| A mean of 90 s as the floor of the load | 8 | 7 | 625 s | 3.0 s |
| Abort at a wait of 2 s | 3 | 5 | 628 s | 3.6 s |
| Both | 3 | 7 | 628 s | 3.6 s |
| At least 1.5 standard deviations above the load | 5 | 9 | 627 s | 2.7 s |
| The same, above the mean of 90 s | 4 | 12 | 627 s | 2.7 s |
| At least 2.2 standard deviations | 1 | 20 | 627 s | 2.3 s |

The first guess was that the dips alone are the defect, and that a longer mean removes the aborts. It did not. Every option that does either slows the rollout or lengthens a wait, because the one or two extra
starts of a round are what lets the third round end on the early sites' workers, 40 s sooner. An aborted start costs only that gain. So nothing was changed.

## Measurements

Three seeds each. No request was refused. The delay is the longest time to a first token in the rollout or its rollback.

| Utilization | Sleep | Rollout | Rollback | Delay |
| --- | --- | --- | --- | --- |
| 55% | 4 s | 388-389 s | 9.8-10.5 s | 3.0 s |
| 65% | 4 s | 581-584 s | 9.8 s | 3.9 s |
| 80% | 4 s | 1,030-1,173 s | 9.8-9.9 s | 11.1 s |
| 65% | 17 s | 646-653 s | 22.8-23.0 s | 11.2 s |
| 80% | 17 s | 1,167-1,316 s | 22.6-22.9 s | 20.6 s |

The last row is at the limit of the routers' queue, and its prediction was too low. The wave finds 8 of the 38 workers that it needs awake, and the other 30 switch for 22 s at once, which alone is a wait of 17.4 s.
Switching some before the commit looked like a way to 12 s, but the wave inherits the old version's queue. With a switch of S at utilization u, the wait is at least S(2 - 1/u) for any division, which is 15.8 s here.
So only a shorter switch helps, and a better prediction would turn the rollout into a stall. At 90%, two seeds took 2,441-2,647 s, and stalled with a 17 s sleep.

`TestMeasurePreparationFaults`, one seed and four instants for each fault at 65%, refused nothing:

| Fault | Rollout | Longest delay |
| --- | --- | --- |
| A change of leader; two failed starts; five failed wakes | 578-580 s | 5.0 s |
| 40% more load for 40 s | 602-637 s | 8.2 s |
| A crash of a sixth of the workers with sleepers | 579-720 s | 4.1 s |
| A lost site | 744-974 s | 11.8 s |

`TestMeasureFaultPairs` injects each of the 15 pairs of those six faults into six phases: the first round, its end, the second round, a staged release, the commit and the rollback. With 24 workers at 62% and 60 s starts,
no case refused a request or stalled. Faults of a whole version found [B700](bugs/B700-wakes-that-fail-after-the-commit.md). If no old engine wakes, the rollout or its rollback stalls without a refusal, because
its workers can no longer take turns.

Real processes ran once each, on four saturated cores, with simulated engine delays. No request failed, and no promise was broken.

| Scenario | Result |
| --- | --- |
| `new-engine-release` before the trial of a wake, with a 14 MB model and every site's transfer capped to 48 s | Rollout 636.3 s, rollback 5.9 s. First tokens: p99 1.35 s in the preparation, and at most 7.1 s at the cutover. |
| `new-engine-release` unchanged, at db586f90 on six cores | Rollout 630.1 s, rollback 10.3 s. No request of 93,327 failed, and the longest first token took 6.4 s. 53 probes timed out. |
| `cutover/prepared-promotion` | Promotion 10.8 s, rollback 8.4 s, first tokens at most 5.4 s |
| The same at ad9b64ce, on three cores | Promotion 11.1 s, rollback 10.2 s, first tokens at most 6.1 s |

In the first, the files arrived at 46-49 s, the rounds' first starts ended at 234, 431 and 619 s, and the commit followed at 635 s. Six of the first round's 15 workers began 8-47 s late, probably because
the transfer starved the engines and inflated the load. Four cores cannot run the scenario's own transfer: the origins' sites got 45 MB only after 55 s.
The rollback is faster than a sleep and a wake while unprepared workers are still starting, because they only wake.
