# Congestion control and connections

## Problem

With CUBIC and 0.1% loss, commit 23dfd9f had staged 10-22% of a version after 1.5 times the floor. It never selected a
congestion control, and added connections only once one was fast. At 10 Gb/s it needed 8.5-10 s to reach the link's rate.

Figures are seconds for 1.5 GB on the VMs of [performance.md](../docs/performance.md), with a floor of 60 s and 0.1% loss.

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

So on links of 1.5 Mbit/s, one connection is still better. There, a TLS record on one of several connections can outlast the silence timeout.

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
a site with "no fresh report". Erasing every node but one router reproduces that. The router keeps the earlier control group's
newer state, as it must, so that epochs never go back. With a barrier, no start stalled.
