# A scheduler for origins anywhere

## Problem

Commit 23dfd9f ran at 1.04 times the floor with origins in one site, and at 2 to 4 times with origins in two. A site with
an origin fetched only from it, and two such sites sent the same blocks. The scheduler was one type with 75 methods, and
had separate detectors for a slow download, a slow upload, a restart, an uneven stripe and a site that was ahead.

The yardstick came first: 200 seeded fleets of 2 to 12 sites, with 1 to 4 origins anywhere and random caps on sites,
links and origins. In a quarter of those with several origins, the fastest is lost midway. The floor is the minimum cut
of the capacities summed over time. Its first version let a dead origin's site, which had no worker, keep sending; that
made one seed look like 2.6.

```
go test ./internal/model/relay/simulation -run RandomTopologies -v -seeds 5
```

| Scheduler | Median | p95 | Worst |
| --- | --- | --- | --- |
| 23dfd9f | 1.057 | 5.40 | 11.8 |
| **34e56cb** | **1.030** | **1.07** | 1.57 |

## Options

| Option | Outcome |
| --- | --- |
| Random rarest-first everywhere, without the source's choice | Not built. Collisions cost about F ln(T/F), with F = 1.5 s of unannounced requests: 6% at T = 112 s, and far more for a coded release. |
| Owners that publish their claims and steal work, without health states | Not built. It does not cover a slow neighbor on the ring, and owners of the previous release would not take part. |
| **Interleaved shares at the origins, the source's choice out of their sites, rarest-first elsewhere** | Kept. Ranks, stripes and messages stay, so the two releases interoperate. |

One `progressMeter` with two comparisons replaced the five detectors' own counters and periods.

## What each rule gains alone

Simulated, with one rule removed at a time.

| Rule | Case | Without | With |
| --- | --- | --- | --- |
| Named requests to a site that waits for a slow origin | Random fleets, p95 | 1.36 | 1.07 |
| Drawing from all candidates while other sites need them | Worst random fleet with only link caps | 1.26 | under 1.09 |
| A site that is ahead uses only its origins | Random fleets, p95 | 1.080 | 1.076; kept because it saves wide-area bytes |
| Helping with the last stripe | A sender and a contact become slow | 8.4 | 1.07 |
| A worker that is far behind yields | Machine caps with slow workers | 10.8 | 1.08 |
| Batches of small blocks | 10% of the blocks plain, the rest 50 bytes | 8.5-10.2 s over the floor | 4.6-5.1 s |
| Shorter queues in the last seconds | The same; and with blocks of 7% | 4.5; 3.1 s | 3.7; 2.4 s |

With real processes, 250 ms of requests at a local origin instead of 50 ms took `origin-sites/origin-loss` from 114.4 s (one run) to 109.0 s.

## Wrong guesses

- Counting every block that another site announces as already introduced. An origin without workers announces everything,
  so the other origins lost their order: 1.71.
- Skipping other sites as soon as a site had one block more than the median. Two origin sites then took turns to stop: 1.24.
- Allowing named requests only when the source has more blocks. Sites with equal counts can lack each other's blocks: 1.32.
- Announcing to other sites every 50 ms, and closing the window when a source has no unsent block left: no gain.
- Batches of an eighth of a block: 1.3 s slower for blocks of 7%.

## Idle links out of the origins' sites

On about 140 VMs with two origin sites, links out of those sites ran at 15-50% for 13 s of a 55 s transfer. The simulation showed it only
with workers and origins capped at under twice the minimum cut, as busy VMs are. Such a site is barely ahead when the last block
leaves, and still reads the rest from its origin. Its owners deferred every request for an unsent block during any such read, and those
requests filled the other sites' windows.

| Simulated; the floor is 44.6 s | 4 sites | 7 sites |
| --- | --- | --- |
| Before | 48.3 s | 48.5 s |
| The first guess: read first the blocks that another site lacks | 48.2 s | 48.5 s |
| **Defer only while a block that has not left is being read** | **45.9 s** | **46.3 s** |
| Both, and counting announced blocks as having left | 45.9 s | 46.2 s |

With 7 sites and workers capped at 1.26 times the cut, the change cost up to 1.1 s.

## Blocks fetched twice

`changed-chunks` was slower than 23dfd9f on few cores. A profile pointed at space reservation, but the links showed the cause: at half
size on 4 cores, sites took in 15.4-20.7 MB for 14 MB of changes, against 14.4-14.6. Workers copied the unchanged 90% at different speeds,
so owners seemed far behind and yielded, and their backups fetched the blocks in flight again. Progress now includes blocks that await
copying. The list of reused blocks also goes on every connection, because the first requests could overtake it. Together, not measured apart, these
gave 14.5-15.4 MB and 19.7 s instead of 23.4; 23dfd9f took 19.5 s. Each is one run.

## The scheduler's processor time

The large simulations seemed not to end, which suggested superlinear work. They are only long: one thread delivers every block to
every worker. The scheduler is about half of a profile.

| Fleet | Blocks delivered | Processor time | For each | Over the floor |
| --- | --- | --- | --- | --- |
| 3 x 105, 5 GB | 1.6 million | 23 s | 15 µs | |
| 12 x 60, 140 GB | 96 million | 28 min | 17 µs | 1.014 |
| 30 x 200, 40 GB | 57 million | 28 min | 30 µs | 1.078 |

## Limits

- The worst random fleet loses its fast origin while that site is paced. The floor assumes that the site had read ahead.
- Four `origin-sites` labs at once on 8 cores took 1.08 to 1.24 times the floor, against 1.04 to 1.06 alone.
