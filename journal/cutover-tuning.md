# Tuning a cutover on whole fleets in virtual time

## Problem

After [the first round](cutover-queue.md), the main job's late rollback took 7.3-7.4 s (target 7, limit 4.5), and the queue at 85% ended after 46-48 s (target 35).
Its median first token was worse than that of 4536d6f7.

## Method

The leader's queueing model has no routers, and real fleets need 5-12 idle cores: on seven busy ones, one rollback took 18 s. `test/cutover` therefore runs every role, with default
settings, on an in-memory network in virtual time. Round trips and engine delays are simulated, and computation and disks take no time.

    go test ./test/cutover -v -run 'Measure/(main-job|85-percent)' -seeds 3 -first-seed 1

Before any change it gave 7.5-7.7 s and 42-51 s, so it has both misses. A run takes 100-240 s of one core. A temporary patch printed each router's view of its workers ten times a second.
A seed fixes the arrivals and lengths but not the goroutines' order, so the same build varies by about 0.2 s in a rollback.

## Where a rollback's 7.5 s went

| Part | Seconds |
| --- | --- |
| The command's log entry, the assignments' entry, and their way to the workers | 0.4 |
| The first drain of the slowest site; that of the median site took 1.7 | 2.2-2.4 |
| The swap and its checks | 4.05 |
| The report, the commit, the routers' acknowledgements, the activation and its way to the routers | 0.7 |
| The slowest site's first token | 0.1-0.5 |

A drain is prefill: 62 streams of 60 ms on three engines take 1.2 s. The commit waits for every site's first swap, so the slowest of twelve drains counts.

| Cause | Evidence | Change |
| --- | --- | --- |
| A third of the routers took prefill for free. | Their share of a prefill that delays others was 0-0.2 on a serial engine, and they built backlogs of 2 s. | The estimate uses the sizes of both prompts and the age of the report, and drops the samples from before the first token interval. It now measures 1.3, and is capped at 1. |
| Streams of a first drain left the site because the second drain needed its slots. | One late peer kept the last stream for 1-1.5 s. | Only a leading drain uses peers, and only if it lacks slots or that is sooner. |
| A site that drains two workers had three engines for the first. | 1.4-1.9 s, against 1.1-1.4 s with four. | The first drain also uses the idle engine of the second. About 14 streams move twice, but the ready workers prefill each once. |
| A site with a reference worker has 80 streams on each of four. | It got almost no prefill elsewhere, because new requests keep a backlog of 300 ms and peers' migrations had a limit of 200 ms. | That limit is 800 ms during a rollout. |
| Other sites still refused most of that site's migrations. | Their own first drain gave them a queue, and half of them kept every slot for a second drain. | During its own first drain, a site takes peers' migrations ahead of both. |
| The new workers idled during the activation, and then could begin with a long prompt. | One prompt of 13,000 tokens delayed a site's first token by 0.55 s. | Paused requests start at once, shortest first, and their responses are held. |

Each row adds to the previous ones. Cells are the rollback in seconds, one for each seed.

| Build | Seeds 1-3 | Seeds 4-6 |
| --- | --- | --- |
| Before | 7.52, 7.52, 7.71 | |
| Sizes in the estimate | 7.16, 7.46, 8.35 | |
| The report's age; the first drain stays if its streams fit | 7.55, 7.09, 7.30 | 7.31, 7.00 |
| The early samples are dropped | 7.14, 6.95, 6.97 | |
| The second drain's engine; only leading drains use peers, up to 600 ms | 6.85, 6.90, 7.03 | 6.83, 6.86, 7.00 |
| Peers take 800 ms; paused requests leave shortest first | 6.64, 6.69, 6.71 | 6.67, 7.07, 6.93 |
| Requests start during the pause | Seed 3: 6.72 | 6.49, 6.99, 6.30 |
| Peers' first drains precede the queue and later drains | 6.46, 6.70, 6.48 | 6.59, 6.49, 6.44 |

**Starting during the pause** uses the hold that already follows the end of the old epoch's lease, so no response is visible sooner. If the activation is canceled, those requests start again
at the old epoch, which costs their prefill twice. Only the site's own workers get them. The control plane's simulation counts them as admissions, and checks their epochs.

**What stands in the way.** A rollback now takes 4.9 s more than the slowest first drain, which ends 1.5-1.9 s after the command's entry. That is a site with a reference worker, or one that helps it.
A drain that cancels its sources before the targets answer would take 0.4 s. An engine verifies a continuation only with its first output, so that would cut every stream that fails the check.

## Where the queue's idle slots went

At 85%, 780 of 5,100 slots are idle, and the queue ends when they have made up for every slot that served nothing. In one run, in slot-seconds after the commit, summed from samples a second apart:

| Loss | Slot-seconds | Change |
| --- | --- | --- |
| 29 swaps | 17,600 | None is possible. |
| New workers that fill at the rate of their prefill | 9,000 | Short prompts overtake up to 1 s of the queue to such a worker. Full workers have spare prefill for the long ones. |
| Half-empty old workers, and the reserve for their streams | 5,500 | The new version's need includes its queue. It had only covered the demand and a margin, so the last three workers waited for 10 s each. |
| Drains | 5,000 | None. |

The second reference worker is the other lever. A cutover lasts `slots / idle slots` reloads, and that worker adds 0.9 of one in this fleet, but 0.06 among 720 workers at the same load.
It only covers the loss of the first reference, so it now returns to service while it adds over 0.5. The first stays, because it saves every release an engine start.

Cells have the median and p99 first token, and the end of the queue from the command, in seconds. Each row adds to the previous ones.

| Build | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| Before | 3.19; 4.91; 42 | 3.60; 5.46; 51 | 3.48; 5.38; 47 |
| The need includes the queue | 3.03; 4.94; 37 | 3.60; 5.51; 47 | 3.49; 5.38; 43 |
| One reference worker | 2.37; 4.34; 31 | 3.02; 5.19; 36 | 2.82; 4.83; 35 |
| Short prompts overtake | 2.05; 4.27; 27 | 2.64; 4.88; 35 | 2.38; 4.76; 31 |
| All changes to the rollback too | 1.98; 4.30; 29 | 2.43; 4.80; 31 | 2.20; 4.61; 31 |
| All changes, but two reference workers | 2.56; 4.64; 34 | 3.19; 5.27; 42 | 3.00; 5.31; 37 |

The scenario's traffic is 85% of 34 workers, and so 82.5% of the 35 that now serve. **At a true 85%, the last row, two seeds of three still miss 35 s.** The limit there is 23 s.

## Real processes

With all changes, `cutover/late-rollback.yaml` took 6.74, 6.88 and 6.59 s on 13 cores of a shared machine, with a p99 send delay of at most 2.5 ms. Its traffic ended just after the rollback, and no older build ran beside it.
The long prompts of Mooncake's lengths on two sites of 12 workers had a p99 first token of 4.8 s before a rollout and 4.9 s after it, in one run.

The runs below precede the last row of the rollback's table, which their miss prompted.

2cc5a93d and 7cf20d5c ran alternately on a quiet 32-core AMD EPYC VM, with simulated engines and round trips. Each run had three fleets: `cutover/late-rollback.yaml` on 16 cores, and three sites of 12 workers at each load on 8,
with 40 s of load before the rollback and 50 s after it. The p99 send delay was at most 3.3 ms. No request failed, and no promise was broken. Cells have three runs, in seconds.

| Fleet | Build | Rollback | Median first token | p99 first token | End of the last router's queue |
| --- | --- | --- | --- | --- | --- |
| 12 sites of 5 | 7cf20d5c | 7.21, 6.99, 7.03 | 0.89, 0.63, 0.49 | 2.82, 2.71, 2.36 | |
| | 2cc5a93d | 6.98, 6.95, 6.71 | 0.38, 0.46, 0.41 | 2.27, 2.50, 2.60 | |
| 65% | 7cf20d5c | 7.68, 6.32, 6.85 | 0.12, 0.13, 0.13 | 0.68, 0.78, 0.91 | 8.1, 7.7, 9.9 |
| | 2cc5a93d | 5.65, 5.93, 5.87 | 0.14, 0.15, 0.13 | 1.50, 1.50, 1.03 | 13.4, 13.4, 8.7 |
| 85% | 7cf20d5c | 6.02, 6.28, 6.70 | 3.58, 3.51, 3.17 | 5.31, 5.53, 5.21 | 48.9, 50.1, 50.5 |
| | 2cc5a93d | 5.86, 5.84, 5.85 | 2.76, 3.17, 3.05 | 4.91, 5.42, 5.53 | 42.7, 40.3, 41.8 |

- **The gains are smaller than in virtual time.** At 85%, 40 s of load may have been too short for the second reference to return; the runs did not record that. With 50 s, at 75bc9067, it returned 13 s before the command.
  That one run had 6.08, 2.66, 5.42 and 36.4 s, and its 65% case 5.74, 0.15, 1.05 and 10.0 s. These fleets' engines start in 5 s. With 180 s, the load must last that much longer before the worker serves.
- **The p99 at 65% rose by 0.1-0.8 s.** The commit is 0.3-2 s earlier, probably before as many workers have swapped.
- 4536d6f7 ran the 12 sites once, not alternately: 7.94, 0.31 and 1.65 s. Its first tokens are still faster. It has no reference workers, and commits later.

`main-job.yaml` ran once at 75bc9067, in two parts of 16 cores each, with 30 s starts. The second part began at v1. It has not run whole.

| Step | Target | Seconds | Median; p99 first token until 15-20 s after it |
| --- | --- | --- | --- |
| First release | 60 | 59.6 | 0.16; 2.18 |
| Weekly release | 60 | 58.4 | 0.12; 2.41 |
| Late rollback | 7 | **7.13** | 0.31; 2.71 |
| Urgent fix | 30 | 23.0 | |
| Release with faults | 75 | 61.8 | |
| Release with an isolated site | None | 67.4 | |

Every other expectation was met, and no promise was broken. The p99 send delay was 19-30 ms.

## What was rejected, and wrong guesses

- **A reference engine that serves.** It would cost no capacity on any engine. But on vLLM it has no CUDA graphs, and its compiled code comes from random weights.
- **A reference worker that returns for the cutover.** Its engine must start, which takes 5 s in these scenarios and 180 s in production. Only a return under lasting load helps both.
- **Committing before the last sites' swaps** would hide 0.6 s. A version that no longer loads in one site would then take that site out of service, as [before](cutover-queue.md#what-failed).
- **Assigning a site's second worker later.** It gives the first drain a fourth engine too, but delays the second by a report and a log entry. Not built.
- **Preloading more than the idle slots,** with long reloads. The wave inherits the old version's queue. Two rounds of `S` serve `S` of work whatever their split, so the longest wait stays `S (2 - 1 / u)`.
- **A limit of 400 ms for peers' migrations** changed nothing (7.32, 7.00 and 6.95 s): the receivers' own first drains keep 600 ms.
- **The noise of the prompts' sizes** was the first guess at the estimate's error. It was the smaller part. Most came from a router's first second, in which it knew no token interval and took the whole latency for prefill.
- **The first test of the paused requests' order passed without the change,** because it compared first tokens on an engine whose goroutines raced. The queue had no sizes, which one build's runs then showed.
