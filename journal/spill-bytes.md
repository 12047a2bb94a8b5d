# Bytes between sites after a cutover

## Problem

In `scenarios/main-job.yaml`, a release that starts 15 s after a cutover took 61-69 s, and the first one 56-59 s. That scenario scales the
weights and the links down by 2,500, but not the requests, so routers' traffic takes a large share of a 4 Mbit/s link. At 10 Gb/s the
bytes matter less, but each refused or overrun migration still costs a prefill, and CUBIC carries only 56 kB a round trip at 0.1% loss.

## Measurement

A temporary counter in `streamlink` summed the bytes of each kind of event on links between routers. MB in the whole fleet:

| Kind | First 15 s after the commit | During the next release |
| --- | --- | --- |
| Requests | 34 | 15 |
| Offers and probes | 6 | 8 |
| Tokens | 3 | 5 |
| Frame and TLS headers | 3 | 5 |

An earlier estimate had put offers at 0.3 MB. It was wrong: an offer repeated each version's 32-byte digest in up to five lists, and a
link with one old stream probed six times a second. Only 40% of the requests were accepted. The last site with old workers received everyone's
longest streams, whose migrations overran on its congested link and were sent again. That site then staged 6 s after the others.

## Changes

The scenario's first two releases, with engines that start in 8 s; one run each, on 8 cores of a busy machine. Each row includes the earlier ones.

| Change | Second release | Its slowest site staged | MB into a site | Overruns | Longest first token |
| --- | --- | --- | --- | --- | --- |
| None | 68.7 s | 61.4 s | 56-62 | 1,976 | 6.5 s |
| A site keeps its last old worker while the new version has enough slots | 64.4 s | 57.1 s | 56-58 | 1,050 | 5.0 s |
| Requests are compressed, and an offer has two digests for a version | 59.5 s | 52.6 s | 52-54 | 59 | 2.8 s |
| Slower probes on links without recent requests | 60.1, 65.0 s | 53.0, 58.2 s | 54-56 | 292 | 3.0 s |
| A worker is freed early for 1 stream that must leave its site, not for 5% of its slots | 61.0 s | 53.9 s | 53-55 | 269 | 4.6 s |
| The new version's need is that after one reload, not its final one | 60.9 s | 53.5 s | 52-53 | 69 | 2.4 s |

The last three rows are within the noise of that machine in time. In bytes, the 5% had sent 1.7 MB of the longest streams to one or two sites in the
middle of the next transfer, against 0.5 MB. The last change halved the requests that cross sites in a cutover, from 8,300 to 4,300.

- The first rule had been [tried before](cutover-planner.md#what-failed) without a gain. The next rollout makes the old version `Retired`, and
  this time the rule covers that role too.
- DEFLATE has a pooled writer without goroutines or channels. A shared zstd encoder has channels, which `testing/synctest` ties to one test.
- A dictionary for the whole connection would also shrink offers and templates. It was rejected, because sizes on the wire would then reveal
  one client's text to another that can observe the link.
- A 4.6 kB prompt of the lab shrinks 2.0 times, and English of that size 1.9 times. That costs 31-43 µs to compress, and 30 µs to decompress.

All changes together, with the planner's of the same period, in three alternating runs on an idle 32-core VM:

| Measure | b0f0dc2 | ab6dbee |
| --- | --- | --- |
| First release | 56.4-58.1 s | 55.7-56.7 s |
| Second release | 65.5-67.9 s | 58.1-60.6 s |
| Urgent fix | 21.4-25.8 s | 20.5-22.6 s |
| Overruns | About 2,500 | 300-380 |

## Emptying workers before the gate

A worker must verify before it drains, so the leader cannot hide the drain behind the transfer. Commit d8d526c tried it in the routers instead. The leader
announced the end of staging 20 s ahead, and new requests then avoided the last fifth of each site's workers. Two simultaneous pairs, on 8 cores each:

| Measure | Without | With |
| --- | --- | --- |
| From the end of staging until every client has moved, six rollouts | 5.1-6.0 s | 5.2-7.3 s |
| Migrated streams | 8,291-8,295 | 7,733-7,876 |

It was reverted. The first drain took 0.4 s instead of 1.3 s, but the slowest of 12 sites sets the time. Where the emptied worker was the last to report its files as
verified, the planner drained a full one, into neighbours that were now fuller. Where a worker still held the previous release, the others had no room to empty one.

## Keeping the previous release's workers

Those traces showed the real loss. During the next transfer, the planner kept returning the previous release's last workers to the current version. Their streams crossed
sites, and a worker that began that swap just before the gate needed a second one, while it counted as its site's share of the first round. Such a worker now waits for the
new version, unless the current one needs its slots or the rollout stalls.

| On 16 cores, one run each | Before | After |
| --- | --- | --- |
| An urgent fix 45 s after a cutover; 19.4-19.6 s without one | 21.7 s | 19.5 s |

On 8 cores of the same machine it had taken 22.8-23.5 s, because decoding competes with the traffic. Three alternating pairs on an idle VM gave no result: their
time limit ended each run before its report.

## Left

Of a weekly release's 60 s, the coded bytes take 45.2, the relay's start, end and messages 4.5, and the previous cutover's streams 1. The rest is
the gate's report (0.4), a drain (1.2-3), the swap (4) and the commit (1).

Every peer sees the same offer for migrations, so several use the same slots, and the serving router refuses the rest after their prompts have crossed.
