# Slot claims

## Problem

A site's routers had separate queues for the same slots. A full worker told all of them of a freed slot, and each waited 15-20 ms, less as its
request's deadline neared, before it sent a request. That ordered priorities, but not requests of one priority, whose delays differed by less than the
routers' polling. At full size and 85% load, workers refused 36% of all attempts. At 93%, slow routers starved while others had no queue, and one slow router delayed a rollback by 2.3 s.

## Options

| Option | Verdict |
| --- | --- |
| One router schedules the site | Not built. It needs an election, and a round trip for every request. |
| A fixed part of each worker for each router | Not built. Uneven traffic strands slots. |
| Requests wait at one worker, oldest first | Not built as the main path. It needs the fewest messages, but a request cannot take another worker's slot, which breaks the priorities on small workers. |
| A grant for each slot | Not built. It adds a round trip at any load, and each grant needs an expiry and a return. |
| **Claims and credits** | Chosen |

A router with a queue sends each worker that could serve it a **claim**: a count, and the rank and age of its first request. The worker divides its
free slots among the claims, and sends each router a **credit**: a limit on the requests since the link's start, as in QUIC, so requests in transit count exactly.
Every router may use the unclaimed slots without asking. A request that loses the last of those waits at the worker for up to 300 ms.

The worker alone decides what is free, so a limit in tokens or on the prefill backlog changes only the count that it divides.
A router sends at most 40 claims a second to each worker, and 8 once its first request has waited for 2 s. With 200 workers that is 1,600-8,000 messages a second, and none without a queue (calculated).

## What each step gained

Three sites of 12 workers with 150 slots and six routers each, on four cores, with a late rollback. Prefill, tokens (200 ms), swaps (4 s) and round trips are simulated.
Each cell is one run, and gives the share of the attempts at workers that they refused. The short runs have 62 s of load, and the others 140-160 s.

| Step | 65% | 85% | 85%, short | 93% |
| --- | --- | --- | --- | --- |
| 4536d6f7 | 4.0% | 28.8% | | 61.8%, 62.1% |
| Claims for queued requests, and the wait at the worker | 2.6% | | | 2.9% |
| Claims for the leading drain | | 2.1% | | 2.2% |
| A router's migrations use only its part of the unclaimed slots | | | 2.6%, 2.8% | |
| A router keeps its share until it uses it | | | 0.13% | 0.05% |
| Fewer claims for an old queue | | | | 0.04% |

The limit on migrations shows on two sites, in a run that is mostly a drain: 7.7% after the first step, and 0.14% after the third.

| At 93% | 4536d6f7, two runs | Before the last step | After it |
| --- | --- | --- | --- |
| Failed requests | 0, 0 | 0 | 0 |
| First token after the rollback's start, p50 / p99 | 4.0 / 10.2 s, 4.7 / 11.1 s | 4.0 / 8.7 s | 4.4 / 8.7 s |
| Highest router's mean first token, over its site's median | 1.06, 1.08 | 1.03 | 1.02 |
| Attempts at other sites | 29,175, 28,564 | 6,584 | 8,097 |
| Longest gap of a stream, p99 | 474, 465 ms | 778 ms | 465 ms |
| CPU of all routers | 311, 319 s | 283 s | 306 s |
| CPU of all workers | 136, 137 s | 174 s | 160 s |

The workers' figure includes their new measurement of token intervals. At 65%, where few requests queue, it rose from 103 to 119 s.
On 12 workers the rise was 11-12% with a rollback, and 4-8% without, which is 0.2% of a core for each worker. In a profile, reading claims and waking for them
explain most of it, and the measurement of intervals 1%. Only fewer claims would lower it, at the cost of the order between routers.
This site is too small to starve a router with either design.

## Alternating runs

The long runs at 65% and 85%, three times alternately, each on 5 of 32 cores of an AMD EPYC VM, beside other fleets on the other cores. The processes used about two cores on average, and the generator's p99 send delay was 2-7 ms.
Both builds got the same traffic. 14234647 can take two of the 36 workers as reference engines, so 4536d6f7 ran at about 61% and 80%, and the columns compare whole builds, not the claims alone.
First tokens count from the rollback's start until 20 s after its end. Refusals are the routers' retries for that reason, over their attempts less their spills. No request failed, and no promise was broken.

| Each run | Target | 4536d6f7 | 14234647 |
| --- | --- | --- | --- |
| 65%: rollback, s | 7 | 10.1, 9.9, 9.4 | **10.0, 10.0, 10.9** |
| First token p50, s | 0.5 | 0.17, 0.13, 0.14 | 0.17, 0.15, 0.16 |
| First token p99, s | 2 | 1.3, 1.2, 2.0 | **2.1**, 1.1, **2.9** |
| Refused attempts | | 2.8%, 0.06%, 0.16% | 0.8%, 0.9%, 0.3% |
| 85%: rollback, s | 7 | 10.1, 9.2, 9.9 | **9.9, 7.2, 8.1** |
| First token p50, s | | 2.8, 2.3, 2.5 | 4.4, 4.5, 4.5 |
| First token p99, s | 6 | 8.9, 7.7, 9.3 | **8.4, 9.1, 8.9** |
| Refused attempts | | 47%, 37%, 40% | 0.8%, 1.0%, 1.1% |
| Attempts at other sites | | 20,497, 15,315, 17,335 | 6,209, 5,758, 5,887 |

Claims remove the refusals at 85%, but clients wait no less. **The median there is 2 s worse.** The two references are a possible cause, which no run has isolated.

## Wrong guesses

- **Queued requests were the only race.** At 65% nearly all refusals were migrations, which all routers start at once toward the same first worker.
- **A division without state would suffice.** After each request it gave a fast router slots for which a slower one had requests in transit.
  A newly loaded worker got 30-50 requests more than its 150 slots.
- **The limits on the prefill backlog, which apply to each router, cause the long waits at 85%.** Dividing the migrations' limit by six changed the p99 from 7.9 to 7.7 s,
  and dividing both to 7.4 s, in one short run each. Neither was kept.

## A router that lags

Only a stream's router can migrate it. Its siblings therefore tell a draining worker that a rollout waits for it, and that the site has another worker of its version.
The worker then probes each router. If all remaining streams can resume, and belong to routers that have not read a probe for about 0.5 s, it ends them, and those routers resume them later.
Without the siblings' message, the worker could end the last streams of a version that no other worker has.

| One router of six, at 65%; one run each | The site's first empty worker |
| --- | --- |
| Healthy | 2.6-3.1 s |
| Paused for 6 s, without probes | 6.4 s |
| Paused for 6 s | 3.4 s |
| Running one time slice in 40 | 2.7 s |

## Beside older nodes

A router of 4536d6f7 sends no claims, and would never see a free slot at a full worker. Such routers get turns of 25 ms, in proportion to their number. That rule has only unit tests.
At a worker of 4536d6f7, new routers compete without any order, which is one reason to upgrade the workers first.

## Left

- A cutover at 85% still has a p99 first token of 8.4-9.1 s in the alternating runs, against 7.7-9.3 s before. Earlier single runs gave 7.4-8.1 s against 8.1 s. Slots and prefill limit it, not the order.
- While the engines' prefill is the limit, each router gets an equal part of it, whatever the age of its queue.
- With six routers, 15-80% of the migrations have a target that is too late, as before, because each router sees only its own prefill backlog.
