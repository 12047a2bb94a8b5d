# Where the time goes: 720 workers at 633cbcf1

## The question

[The first table](time-table-1.md) showed machines that waited: for a fresh start, for the slowest site, and in the routers' queues.
Reference engines, earlier drains, a site's shared queue and witnesses have since been measured on at most 60 workers. On 720 workers and 72 routers at 40,000 requests/s:

1. Do a release, a release with faults, an urgent fix and a late rollback meet 60, 75, 30 and 7 s, and what do clients wait in each cutover?
2. Do rollbacks at 85% and 93% still fail requests or starve routers, when the routers' machines are not saturated?
3. Is no request refused without a control majority, does a lost site return by itself, and does a rollback pass a degraded site in 15 s?

The routers alone need about 200 cores at that rate, so one machine cannot answer these.

## The run

It is one run of `scenarios/hosts/full-size.yaml` with [`lab hosts`](lab-hosts.md) and default settings, on 153 VMs (1,038 cores): 12 sites of 60 workers and 6 routers.
The checker found **no violation in 44.3 million responses** (9.3 billion tokens, 7 commits), and no node exited by itself. Engine delays are **simulated**: a start takes 180 s and a swap 4 s.
Bytes and bandwidth are scaled 1:250. Times are seconds from each command, and the figures of 4536d6f7 are in parentheses.

## Time and limit

| | Release | Late rollback | Release with faults | Rollback at 85% | Rollback at 93% | Urgent fix | Degraded rollback |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Requests/s; live workers | 40,000; 720 | 40,000; 720 | 40,000; 660 | 47,900; 660 | 52,400; 660 | 40,000; 720 | 40,000; 700 |
| **Time** | **52.8** (241.2) | **7.2** (8.3) | **54.2** (248.7) | **6.2** (5.9) | **7.0** (10.7) | **83.7** | **5.5** |
| **Hardware's limit** | **48.6** | **4.5** | **48.6** | **4.5** | **4.5** | **16** | **4.5** |
| Target | 60 | 7: **missed** | 75 | | | 30: **missed** | 15 |
| Over 1,000 requests queued | 53-67 (241-254) | 7-22 (8-22) | 52-73 (247-267) | 3-67 (6-54) | 2-93 (6 to over 71) | 83-98 | 5-23 |
| Longest queue, thousands | 128 (103) | 126 (119) | 129 (149) | 329 (252) | 425 (363) | 129 | 138 |

A rollback's limit is one swap and three round trips (0.5 s). A release adds the coded size over the minimum cut: 220 MB at 40 Mbit/s take 44.1 s. The fix's 45 MB take 9.0 s,
and its limit is the reference's load of 15 s, with a round of messages. Sites now have caps instead of pairs of sites, so the faults no longer lower the minimum cut; the first run's limit with them was 55.2 s.
The faults were 15 worker restarts, a site lost at 10 s, a link cut from 19 to 49 s, an origin lost at 30 s, and the leader killed 0.3 s after it proposed the commit. The load at 93% ended at 80 s.

| Further step | Result |
| --- | --- |
| Three of five control nodes lost for 60 s | 0 of 3.0 million requests failed. First token: 70 / 169 ms, as without the fault. |
| The lost site's return, three epochs later | Its 60 workers had the version 38 s after their start, and served 180 s later. No request failed, and no command was needed. |
| The degraded site, with 20 of 60 workers dead | It was withdrawn at 3.7 s and readmitted at 7.2 s. It refused 12,348 requests meanwhile, and the other sites none. |

## Phases: half / 90% / last

| Phase | Release | Late rollback | With faults | 85% | 93% | Urgent fix | Degraded |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Staged | 45.3 / 45.3 / 45.4 (39.1 / 49.7 / 51.0) | | 45.4 / 45.6 / 65.4 (41.9 / 44.9 / 57.0) | | | 10.3 / 10.9 / 19.1 | |
| Swap confirmed | 36.5 (235.2) | | 27.5 (240.8) | | | 77.1 | |
| Commit; activation | 51.6; 52.4 | 6.3; 6.8 | 50.9; 53.8 | 5.2; 5.7 | 6.0; 6.5 | 82.3; 83.0 | 4.5; 5.1 |
| A site's first token | 52.7 / 52.8 / 52.8 | 7.2 / 7.2 / 7.2 | 54.2 / 54.2 / 54.2 | 6.2 / 6.2 / 6.2 | 7.0 / 7.0 / 7.0 | 83.6 / 83.7 / 83.7 | 5.5 / 5.5 / 7.6† |
| Drained | 58 / 71 / 143 | 12.1 / 21.9 / 44* | 58 / 73 / 145 | 13.6 / 27.0 / 97 | 14.9 / 27.1 / 99 | 88 / 98 / 120* | 11.5 / 21.5 / 28* |
| Swapped | 62 / 75 / 147 (249 / 263 / 337) | 16.1 / 25.1 / 35* (16.3 / 29.1) | 62 / 77 / 149 (257 / 272 / 345) | 17.8 / 33.2 / 101 (15.1 / 31.1 / 102) | 19.7 / 54.7 / 308‡ (15.6 / 29.6) | 92 / 101 / 109* | 15.5 / 25.5 / 32* |

\* 50-100 workers had not swapped when the next step began or the run ended. † The withdrawn site, which is not required. ‡ With the lost site's 60 workers, which returned at 90 s.

## Requests: median / p99, in ms

A cutover's window runs from a rollback's command, or from 10 s before a release's end, until 20 s after that end. At 85% and 93% it is the next 60 and 80 s.
The first run's window was the time with a queue, so its medians are higher for the same delays. Gaps are each stream's longest, from the one stream in 16 that is read without pauses.

| | Release | Late rollback | With faults | 85% | 93% | Urgent fix | Degraded |
| --- | --- | --- | --- | --- | --- | --- | --- |
| First token before | 68 / 301 (63 / 164) | | | 75 / 237 (67 / 141) | 80 / 273 (70 / 200) | | |
| In the cutover | 367 / 4,360 (1,808 / 3,463) | 691 / 4,110 (1,998 / 4,024) | 1,440 / 5,010 (2,101 / 4,447) | 4,190 / 7,440 (3,134 / 6,003) | 6,480 / 8,890 (6,311 / 18,958) | 503 / 4,270 | 139 / 4,360 |
| Longest gap, in the cutover | 121 / 733 (134 / 424) | 126 / 514 (134 / 572) | 148 / 534 (141 / 518) | 211 / 691 (172 / 633) | 242 / 968 (245 / 1,339) | 112 / 456 | 97 / 494 |
| Failed | 2,325 of 6.4M (0) | 0 of 1.8M | 458 unserved and 34,987 cut of 4.8M, all at the lost site | 0 of 2.9M | 3,518 of 4.2M (68,150 of 3.7M) | 0 of 4.6M | Only at the withdrawn site |
| Retried attempts | 30k (330k) | 29k | 91k | 129k (4,900k) | 144k | 28k | 74k |
| Repeated prefill tokens | 557M (639M) | 534M (628M) | 535M (609M) | 587M (687M) | 616M (726M) | 526M | 492M |

## What the machines did, until 90% had swapped

Mean percent of cores on worker VMs, with router VMs in brackets. Waiting for a disk was under 0.5%.

| | Release | Late rollback | With faults | 85% | 93% | Urgent fix | Degraded |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Computing: gulmora, with its system calls | 34 [28] | 23 [29] | 30 [28] | 22 [30] | 23 [36] | 24 [28] | 21 [30] |
| Computing: the load generator | [13] | [12] | [12] | [13] | [14] | [13] | [13] |
| Sending: the network's tunnel, and the kernel | 8 [6] | 4 [9] | 7 [7] | 3 [10] | 2 [12] | 4 [5] | 4 [11] |
| Taken by the hypervisor | 10 [10] | 14 [10] | 11 [10] | 10 [7] | 11 [7] | 12 [11] | 12 [10] |
| Idle | 49 [43] | 59 [40] | 53 [44] | 65 [40] | 64 [32] | 59 [43] | 63 [36] |
| Disk busy, percent of the time | 6 | 15 | 7 | 18 | 2 | 5 | 9 |

The column of 93% covers its 80 s of load. **The machines still mostly waited, but now for the links.** The median worker's 62 s in the release were 45 s for the wide-area links,
10 s for its turn, 2 s for its drain and 4 s for its swap. The release is 1.09 times its limit, and a late rollback 1.6 times.

## Why the last were last

| Phase | Cause |
| --- | --- |
| Staging | Bandwidth, at 97% of the cap in every site. With faults, the last were restarted workers. In the fix, the last were in one site. |
| The fix's confirmation | Waiting for others: both reference engines were still starting. |
| The commit | Waiting for others: the first drains took 1-2 s, and every site must have swapped one worker. |
| Activation with faults | The leader's death cost 2.1 s. |
| Swaps | Waiting for others. Each site keeps one old worker for streams of up to 90 s. |
| Failed requests | Slower machines. The release's were all at one router, whose VM lost 73% of its time to the hypervisor. Those at 93% were at another, with 63%. The first also failed 1,132 connections in the first 10 s of the load. |

At 93% the median router VM was 73% busy or stolen, and 64 of 66 were at most 90%. No other router failed a request, and the routers' p99 was 7.9 s at the lowest and 8.7 s at the median. **Routers no longer starve.**

## The gaps, largest first

1. **Clients waited as long as at 4536d6f7**: a p99 of 4.1-5.0 s at 65%, against a target of 2 s, which the small fleets had met. Routers took a prefill load of 30% for over 60%, so only 20% of the workers were preloaded. [That is fixed](prefill-load.md).
2. **The urgent fix waited for two engine starts.** The queue of the rollback at 85% counted as an overload, so both references returned to service. They were 0.3% of the slots, and served 180 s later, when the load had passed.
   They were selected again after 5 minutes, and only because a new leader does not know the delay of 10. A worker with under 0.5% of the slots now stays a reference ([B781](bugs/B781-large-fleet-returns-its-references.md)).
3. **The queue at 85% stood for 64 s**, against 48 s before and a target of 35 s. It was not measured again after the first fix.

## The same fleet with the first fix

Only the routers were replaced. The references were ready, and 20 workers of one site were starting their engines. The checker found no violation in 6.4 million responses.

| | Time | Limit | Over 1,000 queued; longest queue | First token: p50; p99 | Failed |
| --- | --- | --- | --- | --- | --- |
| Late rollback | 7.0 in 11 sites; **11.1** | 4.5 | 7-19; 66,000 | 0.24; **3.65** | 78, at the router with the slowest VM |
| Urgent fix | 23.1 | 16 | 23-33; 33,000 | 0.13; **2.31** | 0 |

**What stands in the way.**

- The site with the starting workers got no preloaded worker, so its first swap followed the commit. [B782](bugs/B782-starting-workers-take-a-sites-preload.md) fixes that, but has not run at this size.
- The rollback committed when 70 of its 239 preloaded workers had loaded. Their streams migrated at 29,000 a second, which took 4.5 s. A later commit would shorten the queue, and miss 7 s by more.
- In the fix, whose preloads were complete, requests still waited 0.6-1.1 s at the median for 10 s. Workers loaded at about 35 a second, as the old streams ended or moved.

## Limits of the run

- The weights that crossed sites passed through one emulator, which had the caps and the delays but no packet loss. Everything else had 80-250 ms and 0.1% loss, and no cap. Five of the 66 pairs of sites had no delay.
- Each worker VM had 6 cores and 10 workers, and each router VM 8 cores, which it shared with its clients. Two or three router VMs at a time lost 40-73% of their time to the hypervisor.
- Clients know one router and never retry. The lost site's clients moved at once, and the withdrawn site's did not move.
- The 15 restarts fell within 70 s instead of 290 s, because the release is shorter.
- The run, its rehearsal and the second timeline took 500 core-hours, of which 120 passed before the first request.
