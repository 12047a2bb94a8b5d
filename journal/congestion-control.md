# Congestion control and connections

## Problem

With CUBIC and 0.1% loss, commit 23dfd9f had staged 10-22% of a version after 1.5 times the floor. It never selected a
congestion control, and added connections only once one was fast. At 10 Gb/s it needed 8.5-10 s to reach the link's rate.

Figures are seconds for 1.5 GB on the VMs of [measurements.md](measurements.md#real-tcp-with-packet-loss), with a floor of 60 s and 0.1% loss.

## With BBR permitted

| Design | Time |
| --- | --- |
| 23dfd9f with BBR as the system's default | 76.4 |
| BBR selected for each socket, a separate connection for announcements, and the new scheduler | 73.8 |
| The same, with disk space reserved in the background | 70.2 |
| 22 connections for each flow during the first 5 s, and then 2 or 3 | 71.7, 71.7 |
| 11 connections from the start, kept until the download ends | 68.9 |
| The same with a `pipeline_duration` of 400 ms | 72.8 |
| **11 connections, and shorter queues only in the last seconds** | **68.6, 68.8, 69.2** |

Dropping the start-up connections was the wrong guess. Each survivor had measured a twenty-second of the link, and BBR
raises its estimate by a quarter in eight round trips. The remaining 9 s are about 2.5 s of packet headers, 2 s until the
first block (the manifest and that block each pass through slow start), the second hop's start and end, and the commit.

Three later runs took 68.7, 69.5 and 70.9 s, so the target of 69 s is missed. Requesting blocks during the manifest's slow start would save
about 0.8 s, and was not built.

At 10 Gb/s, a first window of 128 MiB with its connections dialed during the manifest fetch, together with background
reservation, reaches the link's rate in 2 s. The two were not measured apart.

## Without BBR

The receiver sees loss in the kernel's count of out-of-order packets, and a queue in its pings.

| Design | Time |
| --- | --- |
| Triple the connections while the rate rises and no queue shows | 89.0 |
| **Double them while no queue shows; with a queue, keep three quarters and add four** | **72.2-75.0** |

In the first design, the flow that started last met the other's queue, stopped growing, and held back its stripe.

## Spilled requests

A site without workers received 300 requests/s of 64 kB, 154 Mbit/s, and had two links of 100 Mbit/s. BBR measured
97 Mbit/s on each, but the router closed a link whenever its probe was 300 ms late, and most probes wait for a retransmission.

| A link takes no new request while | Served |
| --- | --- |
| The last or the pending probe is 300 ms late | 56%, 56% |
| The same, with the last probe's time halved | 65% |
| Also allowing two more round trips (not kept) | 69%, and a median first token of 1.8 s instead of 0.9 s |

So the probe was only part of the cause. A pair of routers had one connection, which was nearly always recovering from a loss.
The next figures are single runs of the same load over real TCP between network namespaces, joined by a process that delays and drops packets.

| Connections | Served with BBR | With CUBIC |
| --- | --- | --- |
| One | 59% | |
| One for each 32 KiB that probes confirm in a round trip | 90% | 44% |
| **One for each 32 KiB sent in a round trip** | **100%** | **100%** |

Confirmed delivery seemed the safer signal, but a probe that waits behind the first burst confirms nothing for seconds.

### Overload

A burst of resumptions ignores congestion, and queued minutes of prompts: `traffic/overloaded-spill` had 757 stalled requests. Closing
a link whose probe has waited 10 s left none. That also interrupts the healthy streams on the link.

More connections then made sustained overload worse. Each got so small a share that it seemed silent, and the retries opened more.

| Requests completed at about twice the links' rate | `traffic/spill-overload`, of 5,400 | Real TCP with a 2 s buffer, of 5,900 |
| --- | --- | --- |
| One connection | 3,621, none cut | 3,192 |
| Several | 2,793, and 176 cut | 3,150 |
| The shortest round trip belongs to the peer, not the link | 2,778, and 200 cut | 4,018 |
| **So does silence, and retries open no link** | **3,172, and 186 cut** | **3,979** |
| No request while most links are congested (not kept: it refused 5% at 77% of the rate) | 3,271, and 163 cut | |

So on links of 1.5 Mbit/s, one connection was still better. The logs showed a feedback loop. Each new link took requests for half a second before
its probe was late, and those bytes opened more links. A TLS record then outlasted the silence timeout, and each reconnected link took another burst.

| Each adds to the one above; one run unless a range of three | Completed | Spilled and served | Cut | Links closed as silent | `overloaded-spill`, completed |
| --- | --- | --- | --- | --- | --- |
| The last design above | 58% | 528 | 250 | 465 | 142, 193 |
| An unsent request leaves its link after 10 s, and the link stays open | 60% | 1,006 | 79 | 5 | |
| At most one link for each 8 KiB sent in a round trip, averaged over 4 s | 73% | 983 | 38 | 175 | 243, 261 |
| **A saturated path counts only confirmed bytes and takes no backlog; unsent requests leave after 2 s** | **67-69%** | **1,293-1,333** | **0** | **0** | **288-302** |
| 23dfd9f, with one connection | 63-65% | 1,053-1,131 | 0-69, stalled | 3-7 | 233-253, and 694-779 stalled |

The 73% was no gain on the links: more requests were served by the site's own worker. The median spilled first token is now 4.1-4.5 s, against 2.8 s
on one connection, probably because each connection has its own buffers. In `overloaded-spill`, 665-772 streams still end with an error: their prompts cannot cross in 20 s.

Closing a backlogged link had also moved requests from a path that was cut in one direction. A request now leaves a peer that has answered no probe for 10 s.

Real TCP was not measured again. Instead, `wan.DefaultWindow` was lowered to stand for loss, under the load of 154 Mbit/s above, with one run each:

| Window | Refused: before; after | p99 first token: before; after |
| --- | --- | --- |
| 300 kB | 0; 0 | 4.6; 2.9 s |
| 56 kB, as CUBIC at 0.1% | 0; 0 | 11.0; 4.0 s |
| 17 kB, as CUBIC at 1%, which carries a third of the load | 1,438; 2,652 | 19.6; 8.6 s |

In the last case both use 32 links. The earlier design queued more, and was still sending 20 s after the load had ended.

## Spill beside a transfer

`traffic/spill-during-transfer` delays spilled requests more than 23dfd9f did. Spill's connections were the wrong guess. There are two causes.

The fleet saturates 8 cores, which delays local requests and the load generator too. A profile of a smaller fleet had workers using 5% more
processor time than 23dfd9f, with no single source. With 16% of the processor time withheld by the hypervisor, the rise was 557 ms against 237 ms.
With 34-40% withheld it was 3.2 s, with 36 failed attempts, against 235 and 954 ms.

The other cause shows in a fleet that leaves cores idle: 2 workers and one router a site, and 20-token outputs.

| Three runs; one with the limit | Median delay: prompts under 300 tokens; over 3,000 | Rise of the p99 | Last worker staged |
| --- | --- | --- | --- |
| 23dfd9f | 25-27; 77-96 ms | 67-123 ms | 15.2 s |
| Now | 40-42; 116-126 ms | 106-131 ms | 14.5 s |
| Now, limited to 90% of the cap | 6; 19 ms | 20 ms | 15.9 s |

The emulator gives each busy connection 1 ms in turn, and a site receives blocks on 22 in both releases. So 44 ms for a round trip is what a
full link costs, and the faster scheduler comes closer to it. The default stays, and `--bandwidth-limit` trades a tenth of the speed for that delay.

## After a partition

On VMs, a link carried no blocks for 10 s after a cut of 30 s. The scheduler replaces a connection only after 15 block latencies, and until then
TCP doubles the interval between retransmissions. The relay now sets `TCP_USER_TIMEOUT` to 5 s, and a dial ends after 4 s, before SYNs back off.

| Time until both directions carry blocks, one run between namespaces | Cut of 9 s | 17 s | 30 s |
| --- | --- | --- | --- |
| Before | 8 s | 2 s | 3 s |
| After | 2 s | 2 s | 2 s |

## Failed measurements

The test script restarted all nodes on empty disks without a barrier. At 1% loss, one run lacked a site's workers and timed
out, and in another (74.1 s) a site had started early; neither is counted. In several runs the first rollout stalled for 90 s on
a site with "no fresh report". Erasing every node but one router reproduces that. The router ignores states with a lower log index
than the earlier control group's, and `gulmora status` now reports that as `control_state_lost`. With a barrier, no start stalled.
