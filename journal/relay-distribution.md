# Relay distribution

## Problem

With a cap on each site, the floor needs the origins' site to send every block exactly once, and every other
site to receive at its cap from the first second to the last. With a cap on each pair of sites, it needs all
132 links busy at once. No site has a leader, any machine can freeze or slow down, and the caps are unknown.

## Prior work

| System | What we took | What we left |
| --- | --- | --- |
| SplitStream (Castro et al.) | Stripes over interior-node-disjoint trees, so that a site forwards no more than it receives. | Explicit trees, which need repair. |
| BitTorrent super-seeding (BEP 16) | The seed hands out pieces that were never sent; the BEP reports 105% uploaded against 150-200%. | Its wait for the last piece to reappear elsewhere, which allows one piece in flight. |
| Kraken | A sparse regular graph inside a cluster. | The tracker, and replication between clusters as a separate step. |

## Method

`internal/model/relay/simulation` runs the production scheduler over a simulated network. Unless marked as real, a
figure here is simulated: the time until every healthy worker has every block, divided by a floor of 100 s, on
12 sites x 5 workers with 8,192 blocks, as the median of 3 seeds.

```
go test ./internal/model/relay/simulation -run Floor -v -seeds 3
```

## Topology between sites

Commit b318013 has all six behind `GULMORA_RELAY_STRATEGY`, for the simulation and for real processes.

| Topology | Site caps | Pair caps | Uneven links, slow and frozen owners | Restarts, cut link, lost site |
| --- | --- | --- | --- | --- |
| Origins' site to every site | 11.04 | 11.04 | over 15 | never ends |
| Binary tree | 2.05 | 11.09 | over 15 | never ends |
| Chain | 1.15 | 11.22 | 7.65 | 1.14 (the faults missed the chain's interior) |
| Fixed stripes | 1.04 | 1.05 | 10.34 | never ends |
| Mesh in which receivers choose every block | 2.90 | 2.91 | 2.84 | 2.75 |
| **Adaptive stripes** | **1.03** | **1.05** | **1.15** | **1.05** |

Adaptive stripes are that mesh with one change: the origins' site chooses the block, and chooses one that it
has never sent. The stripes and their trees are implicit, so nothing is repaired after a fault. (The mesh is
worse than a typical swarm because it fetches in nearly ascending order, so sites ask for the same blocks.)

## Block size

268 MB, at the same commit.

| Blocks | Size | Site caps | Pair caps | Uneven links |
| --- | --- | --- | --- | --- |
| 256 | 1 MiB | 1.27 | 1.34 | 2.55 |
| 1,024 | 256 KiB | 1.05 | 1.09 | 1.34 |
| **4,096** | 64 KiB | 1.03 | 1.05 | 1.16 |
| 8,192 | 32 KiB | 1.03 | 1.05 | 1.15 |
| 16,384 | 16 KiB | 1.05 | 1.06 | 1.30 |

The count matters, not the size. Few blocks make the pipeline slow to fill, and many make the manifest large: it
crosses the cap of the origins' site once for each site. The default is 4,096 to 8,192 blocks until they reach 1 MiB.

## Both comparisons with real processes

`gulmora lab run` on 8 sites x 2 workers at 80-250 ms, with TLS, 8 requests/s and disks in memory, on 10 shared cores.
The model is 64 MB and the minimum cut 12.8 Mbit/s, so the floor is 40 s. Uneven links have 3,400, 1,000, 2,600, 180,
1,800, 1,400 and 2,420 kbit/s from each site to the next seven, and no worker fails. Figures are the rollout time over
the floor, as the median and range of three runs.

| Topology, at b318013, with 32 KiB blocks | Site caps | Pair caps | Uneven links |
| --- | --- | --- | --- |
| Origins' site to every site (`direct`) | 7.09 (7.09-7.09) | 7.14 (7.13-7.14) | over 8.1 |
| One pipelined binary tree (`tree`) | 2.09 (2.09-2.09) | 7.17 (7.17-7.20) | over 8.1 |
| Fixed stripes (`fixed`) | 1.08 (1.08-1.08) | 1.12 (1.12-1.13) | over 8.1 |
| **Adaptive stripes** | **1.08** (1.07-1.10) | **1.11** (1.11-1.14) | **1.22** (1.19-1.23) |

"Over 8.1" means that all three runs were stopped after 325 s. The ranking is the simulation's, with 7 receiving sites
instead of 11. Adaptive stripes tie with fixed ones on even links, and are the only design that survives a slow link.

| Blocks, at 9911a71 | Size | Site caps | Pair caps | Uneven links |
| --- | --- | --- | --- | --- |
| 123 | 512 KiB | 1.33 (1.30-1.36) | 1.53 (1.50-1.54) | 1.70 (1.65-1.76) |
| 489 | 128 KiB | 1.10 (1.09-1.10) | 1.14 (1.14-1.15) | 1.22 (1.22-1.24) |
| 1,954 | 32 KiB | 1.08 (1.07-1.08) | 1.11 (1.11-1.12) | 1.22 (1.18-1.23) |
| 7,813 | 8 KiB | 1.10 (1.10-1.10) | 1.13 (1.13-1.13) | 1.24 (1.24-1.24) |

The optimum is flat from 500 to 8,000 blocks. The default for this model, 16 KiB, lies inside that range.

A first attempt ran five clusters of 12 x 4 workers on 7 cores. It measured only the shortage of CPU (2.4 to 4.4 for
both kinds of stripes) and was discarded.

## The simulation was wrong about TCP

The first design kept queues short: a window of 1.25 round trips plus 50 ms, on four owners that also served
other sites. It simulated at 1.05. On 63 real one-core machines (8 sites, BBR, 20.4 Mbit/s on each pair of
sites, 17.85 MB/s into a site) it took about 1.57 times the floor. Plain TCP flows that never go idle got 98-100% of
those links. Each row is part of one real run:

| Design | Window | Into a site, MB/s |
| --- | --- | --- |
| 4 owners, 256 KiB blocks | 1.25 round trips + 50 ms | 13.0 |
| | 2 round trips + 1 s | 16.6 |
| 4 owners, 64 KiB blocks | 1.25 round trips + 50 ms | 15.3 |
| | 2 round trips + 2 s | 16.6 |
| 2 owners and 2 separate contacts, 128 KiB blocks | 1.25 round trips + 50 ms | 13.4 |
| | 1.5 round trips + 100 ms | 16.2 |
| The same, 256 KiB blocks (the default) | **2 round trips + 800 ms** | **17.6** |

There were two causes. The shaper's queue held about 200 ms, and senders retransmitted 10-25% of their bytes; a
short window ran dry during each recovery. And links from the origins' site reached 0.98 while relay links stayed
near 0.90 with any window: there, an owner's requests and TCP acknowledgements shared a queue with its own uploads.

So throughput won over short queues. `relay.pipeline_duration` restores the short window, and
`--bandwidth-limit` leaves headroom.

## How many workers fetch

The starting design spread wide-area fetches over all workers. Every worker must take in a whole copy anyway, so
that relieves no network card, and it needs 660 flows a site for the 20 to 300 blocks that should be in flight.
With the short window, 1, 2, 4 and 8 stripes gave 1.026, 1.030, 1.037 and 1.048 under site caps. Two stripes leave
room for separate contacts in a site of four workers, and let one stripe take the bandwidth while the other's
owner fails. The cost appears when machines are the bottleneck: 1.06 with two, against 1.02 with four. Sites of 48 or
more workers later got four owners ([relay-duties.md](relay-duties.md)).

## Inside a site

24 workers, each capped at the floor's rate, with four stripes. The faults are three workers at a tenth of the
rate and two frozen.

| Graph | Healthy | Faults |
| --- | --- | --- |
| A clique of the first 8 workers, and a ring with power-of-two offsets | 1.14 | |
| The ring alone, with the owners spaced evenly | 1.02 | 1.35 |
| Offsets 2^k-1, passing over failed workers | 1.02 | 1.04 |

We first blamed the 1.14 on block selection. Sample sizes from 4 to 2,000 gave 1.14 to 1.77; the real cause was
that the clique spent its uploads on itself. On the regular ring, sizes from 16 to 2,000 are equal.

## What each mechanism gains alone

| Mechanism | Case | Without | With |
| --- | --- | --- | --- |
| A lagging worker yields its roles | uneven links, slow owners | 1.80 | 1.15 |
| Rebalancing the last stripe | a contact becomes slow | 9.02 | 1.06 |
| A sender jumps away from another sender's range | origins in two sites (2 seeds) | 1.05, 1.11 | 1.03 |
| Timeouts that scale with latency and double on each failover | a block takes over 5 s | never ends | 1.33 |
| An unsent request waits for the origins | origins are the bottleneck (1 seed) | 1.75 | 1.02 |
| Local requests spread over the next 4 s of blocks | 32 workers capped at 800 blocks/s, floor 10 s (1 seed) | over 1.35 | 1.15 |
| A shorter timeout for the last requests | uneven links | 1.149 | 1.149 |

## Wrong guesses

- "1.5 s behind the neighbors" as the test for a slow worker. On saturated real machines five workers of six
  failed it, and the sixth got every stripe. The test is now a third of the neighbors' rate.
- Detecting a slow sender by comparing stripes. It misses a machine that slows down after the other stripe has
  finished (a real run took 78 s for a floor of 6.4 s). Rebalancing replaced it (13 s).
- Trusting any worker that can write. One whose disk corrupted every write fetched, announced and lost the same
  blocks forever, and blocked its site.
- Forgetting that another site has a block which the sender does not hold yet. When the sender copied its
  unchanged blocks later than the receivers did, it sent them all: 71 s instead of 15 s in one real run of four.
- Blaming the operator's cap for a real run at 15.5 MB/s, which the simulation did not reproduce. The likelier
  cause: the links' delay was added after the nodes had connected, and the round trip was the connection's
  all-time minimum, 2 ms. It now follows the pings between downloads. No real run has confirmed this.

## Limits

- The manifest is not striped. That costs 0.6 s at 1/500 scale, and 0.04 s at full scale.
- [relay-duties.md](relay-duties.md) covers restarts, slow uploads and the load on owners, and has further limits.
