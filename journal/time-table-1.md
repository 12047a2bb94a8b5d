# Where the time goes: 720 workers at 4536d6f7

The first table. It is one run with default settings on 224 VMs (1,054 cores): 12 sites of 60 workers and 6 routers, at 40,000 requests/s.
The checker found no violation in 45.3 million responses. Engine delays are **simulated**: a start takes 180 s and a swap 4 s.
Bytes and bandwidth are scaled 1:250, so that a raw copy takes 112 s. Times are seconds from each command.

## Time and limit

| | Release | Late rollback | Release with faults | Rollback at 85% | Rollback at 93% |
| --- | --- | --- | --- | --- | --- |
| Requests/s; live workers | 40,000; 720 | 40,000; 720 | 40,000; 660 | 47,900; 660 | 52,400; 660 |
| **Time** | **241.2** | **8.3** | **248.7** | **5.9** | **10.7** |
| **Hardware's limit** | **48.7** | **4.5** | **55.2** | **4.5** | **4.5** |
| Limit of that design, with its fresh start of 184 s | 232.7 | 4.5 | 239.2 | 4.5 | 4.5 |
| Over 1,000 requests queued | 241-254 | 8-22 | 247-267 | 6-54 | From 6 until the run ended at 71 |
| Longest queue | 103,000 | 119,000 | 149,000 | 252,000 | 363,000 |

A rollback's limit is one swap and three round trips (0.5 s). A release adds the coded size over the minimum cut: 221 MB at 40 Mbit/s
take 44.2 s, or 50.7 s with a lost site and a cut link. The faults were 15 worker restarts, a site lost at 10 s, a link cut from 19 to 49 s,
an origin lost at 30 s, and the leader killed 0.3 s after it proposed the commit.

## Phases: half / 90% / last

| Phase | Release | Late rollback | With faults | 85% | 93% |
| --- | --- | --- | --- | --- | --- |
| A router knows the target | 0.2 / 0.3 / 0.3 | 0.3 / 0.3 / 0.3 | 0.2 / 0.3 / 0.3 | 0.2 / 0.3 / 0.3 | 0.2 / 0.3 / 0.3 |
| First block | 0.9 / 1.9 / 1.9 | | 1.1 / 1.1 / 2.1 | | |
| Staged | 39.1 / 49.7 / 51.0 | | 41.9 / 44.9 / 57.0 | | |
| One worker's confirmation, from and to | 50.1-235.2 | | 56.3-240.8 | | |
| A site's first worker has loaded | 240.1 / 240.2 / 240.2 | 4.9 / 5.0 / 7.2 | 245.6 / 245.8 / 246.2 | 4.9 / 5.1 / 5.1 | 5.0 / 10.5 / 10.6 |
| Commit; activation | 240.4; 240.8 | 7.3; 7.9 | 246.3; 248.4 | 5.3; 5.6 | 5.1; 5.5 |
| A site's first token | 241.1 / 241.2 / 241.2 | 8.2 / 8.2 / 8.3 | 248.7 / 248.7 / 248.7 | 5.8 / 5.8 / 5.9 | 5.7 / 10.6 / 10.7 |
| Drained | 245 / 259 / 332 | 12.2 / 25.1 / 46.5* | 253 / 267 / 338 | 11.0 / 27.1 / 98.0 | 11.6 / 25.6 / 64.6* |
| Swapped | 249 / 263 / 337 | 16.3 / 29.1 / 50.6* | 257 / 272 / 345 | 15.1 / 31.1 / 102 | 15.6 / 29.6 / 68.7* |

\* About one worker a site had not swapped when the next step began or the run ended. The last three columns omit the nine restarted workers that never served again.

## Requests: median / p99, in ms

| | Release | Late rollback | With faults | 85% | 93% |
| --- | --- | --- | --- | --- | --- |
| First token before the queue | 63 / 164 | 63 / 233 | 63 / 116 | 67 / 141 | 70 / 200 |
| While it stood | 1,808 / 3,463 | 1,998 / 4,024 | 2,101 / 4,447 | 3,134 / 6,003 | 6,311 / 18,958 |
| Longest gap of a stream, while it stood | 134 / 424 | 134 / 572 | 141 / 518 | 172 / 633 | 245 / 1,339 |
| Failed | 0 of 13.8M | 0 of 3.5M | 151 unserved and 34,906 cut of 14.8M, all at the lost site | 0 of 7.5M | 68,150 of 3.7M |
| Repeated prefill tokens | 639M | 628M | 609M | 687M | 726M |

## What the machines did, until 90% had swapped

Mean percent of cores on worker VMs, with router VMs in parentheses. Waiting for a disk was at most 0.2%.

| | Release | Late rollback | With faults | 85% | 93% |
| --- | --- | --- | --- | --- | --- |
| Computing: gulmora, with its system calls | 19 (27) | 20 (30) | 20 (29) | 22 (35) | 22 (37) |
| Computing: the load generator | (13) | (12) | (15) | (19) | (23) |
| Sending | 4 (3) | 4 (6) | 4 (3) | 5 (6) | 5 (6) |
| Taken by the hypervisor | 10 (8) | 9 (9) | 8 (7) | 7 (5) | 11 (6) |
| Idle | 64 (46) | 65 (38) | 65 (43) | 64 (28) | 61 (24) |
| Disk busy, percent of the time | 2 | 4 | 2 | 6 | 3 |

**The machines mostly waited.** The median worker's 249 s in the release were 39 s for the wide-area links, 11 s for the slowest site,
185 s for the confirmation, 10 s for its turn and its drain, and 4 s for its swap. So the coordination has to change, not the work.

## Why the last were last

| Phase | Cause |
| --- | --- |
| Staging | Bandwidth. The two sites at the minimum cut used 95-97% of their links. With faults, one of them lost two of its 11 links. |
| The late rollback's commit | A slower machine: one router's VM had 77% steal, and delayed its site's first drain by 2.3 s. |
| Swaps | Waiting for others. Each site keeps one old worker for streams of up to 90 s. |
| First token at 93% | Three sites had no preloaded worker, so their first swap followed the commit. |

## Where it broke

- At 93%, 1.9% of the requests failed. Routers raced for freed slots, and those on slower VMs starved. The router VMs were 92% busy, which confounds this.
- At 85%, workers refused 36% of all attempts because of that race.
- Each cutover aborted every engine start in progress.
- A healthy cutover raised three warnings.

## Limits of the run

The bandwidth caps were lifted during the cutovers. Four of the 66 pairs of sites had no delay or cap; the others had 80-250 ms and 0.1% loss.
Each worker VM ran five workers. The lost site did not return, and added generators stood for its clients.
