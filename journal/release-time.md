# Where a release's seconds above the floor go

## Problem

With the [confirmation hidden](reference-table.md), releases of `scenarios/main-job.yaml` took 62-67 s, and their floor is 49.2 s. The control leader's site got the files last.
The scenario scales weights and links down by 1,250, but no other message, so 10 kB/s into a site costs 0.45 s.

## Method

A temporary counter in the emulator's proxy summed each connection's bytes every second, by ALPN protocol and destination. The scenario was cut to two releases and the rollback, with simulated starts of 30 s.
All runs shared their cores with other tests. The byte counts are from intervals without an election. There is no alternating comparison of times.

## Bytes

kB/s into a site whose link carries 1,000, during the first version's transfer, which has no requests:

| Kind | Site without a control node | Leader's site, before | After |
| --- | --- | --- | --- |
| Spill links: pings, probes and offers of 36 routers | 8.0 | 8.0 | 8.0 |
| The relay's requests | 3.3 | 3.3 | 3.3 |
| Renewals and watches | 1.4 | 23.7 | 15.0 |
| Raft | 0 | 10.0 | 10.1 |
| The leader's announcements, with a TLS handshake each | 0.7 before, 0 after | 7.7 | 0 |

The leader's site thus lost 4% of its link even without requests, and finished that 80 s transfer 3 s after the others. The lab's status polls do not cross a link.

## Changes

| Change | Gain at the leader's site |
| --- | --- |
| Only the router that reports the workers sends their two maps of received bytes. The leader reads no other's. | 8.7 kB/s at one renewal a second |
| The leader does not announce itself to routers that are renewing with it. | 7.7 kB/s |
| Routers of a site that is still fetching the target renew once a second, not twice. Since the confirming workers swap at the first copies, assignments exist during most of a transfer, and had doubled the rate. | Up to 30 renewals a second, about 20 kB/s (calculated) |

A site that passes the gate still renews twice a second, so the hold at the fence is unchanged.

## Times

Both runs have the changes. Seconds from the first router's receipt of the rollout, from the nodes' logs. The lab's report, which counts from the command, adds about 0.5 s.

| Phase | First release, 15 cores | Weekly release, 22 cores | First release, 9 saturated cores |
| --- | --- | --- | --- |
| The leader's site | Has an origin | Has an origin | Changed four times; had no origin at the end |
| Files verified: half; 90%; last | 50.5; 50.7; 51.1 | 51.1; 51.5; 51.6 | 53.3; 56.0; 56.9 |
| The last drain has ended | 54.6 | 53.9 | 58.9 |
| Commit proposed | 57.8 | 58.1 | 63.0 |
| Active | 58.3 | 58.6 | 63.5 |

**These times do not show the changes' gain.** In the faster run the leader was in an origin's site, which receives no blocks. It still received 32-34 kB/s of renewals and Raft messages, so a leader in another site
would add about 1.5 s (calculated), and a release would take about 60 s. On 9 cores the weekly release took 71 s, leases lapsed and 1,603 requests failed, but no promise was broken.
The fleet uses 12-14 cores during a transfer.

The 9.4 s above the floor in the weekly release are about 3.5 s for the relay's start, 2.9 s for other traffic and framing, 2.3 s for the last trial's assignment and drain, and 0.7 s for the commit.

Three later runs of 19d5e62e on a quiet 32-core machine, with 30 s starts, took 58.05, 58.23 and 58.26 s for the first release, 59.90, 59.13 and 58.97 s for the second,
and 8.32, 8.15 and 7.69 s for the rollback. No request failed. Their leader was in an origin's site too, so they do not show these changes' own gain either.

## What stands in the way

- **The relay's start costs about 3.5 s.** The manifest is 219 kB, or 0.5% of the coded bytes, and ten copies leave through two links. The first sites' blocks then compete with the last sites' manifests. Links are
  full only 5 s after the command. At full scale the manifest takes 0.04 s. The relay's simulation, which has no store and no other traffic, takes 49.6-49.9 s for these 45.2 MB over 4 seeds, so memory staging is not the cause of that part.
- **The last site's trial follows the gate:** a drain of about 2 s and the swap. Only the swap is in the floor.
- **Offers are broadcast.** A router tells all 33 peers whenever a count changes by a factor of 2, and the counts that prefill limits vary between 0 and 10. Spill into each site rose from 12 kB/s to 26 kB/s in the first
  release, and 37 kB/s in the weekly one. In the 20 s after a cutover, routers broadcast 90-100 offers a second in total. A minimum interval for changes of counts was not tried, because it changes where migrations go.
- **A renewal that takes over 1 s is sent to all five control nodes**, and four forward it. On 9 saturated cores, which also caused elections, renewals rose from 50 kB/s to 300 kB/s in the fleet. A transfer under load needs more cores than that.
- **A rollback** took 7.3 s, or 7.65 s from the command. Its 17 workers drained in 1.0 s (first), 2.3 s (half) and 3.4 s (last). The commit needed all but the last few of their 4 s swaps, at 6.7 s, and the activation took 0.6 s.

## What failed

In the relay's simulation, initial windows of 20-80 kB for each source, and windows that grow two or three times as fast, each changed the time by under 0.1 s. The start waits for the manifest, not for the windows.
Larger default blocks would halve the manifest, but they would also change the digest of every small model.

## Fetching the manifest early

In the relay's simulation of this fleet, over 4 seeds, a transfer of 45.2 s took 49.6-49.9 s, and 47.3-47.6 s if the workers had the manifest. The links were then 90% full after 1.5-2 s instead of 3.5-4 s.

So the worker that would fetch the manifest for its site now does that when a version is registered. On real processes, with 12 sites of one worker and one run each, staging 75.1 MB took 79.0 s before and 78.2 s after.
The whole scenario was not rerun for this. A rollout with `--push` gains nothing, and at full scale the gain is a round trip.

Passing the manifest from site to site was not built: three rounds of 0.22 s and a round trip take as long as the 1.1 s for which ten copies occupy the two links.

## Alternating runs

fb1c0ab2 and 4536d6f7 ran alternately on 16 cores of a quiet 32-core AMD EPYC VM, while [two smaller fleets](cutover-queue.md#alternating-runs) used the other 16. Both had fb1c0ab2's `main-job.yaml` with simulated starts of 30 s,
the first release at 30 s, and its rollback 92 s after it. The leader was in an origin's site in every run with a report. Those runs failed no request and broke no promise.

| Build | Run | Release, s | Its median and p99 first token, until 20 s after it | Rollback, s | Its median and p99 first token, until 2 s after it | Probes that waited over 2 s |
| --- | --- | --- | --- | --- | --- | --- |
| 4536d6f7 | 1 | 93.28 | 0.11; 1.09 | 8.18 | 0.25; 1.25 | 0 |
| | 2 | 94.14 | 0.11; 0.91 | 7.83 | 0.30; 1.33 | 0 |
| | 3 | 93.38 | 0.11; 0.83 | 8.16 | 0.23; 1.18 | 0 |
| fb1c0ab2 | 1 | About 57 | | About 7 | | |
| | 2 | 56.28 | 0.12; 1.68 | 7.37 | 0.73; 2.09 | 3 |
| | 3 | 56.29 | 0.12; 2.09 | 7.30 | 0.37; 1.75 | 5 |

- **Run 1 of fb1c0ab2 has no report.** It also had the urgent fix, 5 s into which a timeout of 405 s interrupted it. Its times are from the progress lines, and nothing checked its history. The other runs left the fix out.
- **The timeout assumed 4536d6f7's setup,** which takes about 130 s. fb1c0ab2's takes about 170 s. The cause was not isolated.
- **First tokens are slower than 4536d6f7's.** Two reference workers raise the utilization from 65% to 67%; whether that explains all of it was not tested.
- **Traffic ended 2 s after the rollback,** so these runs do not show the end of its queue, or its last swaps.

The timelines of runs 2 and 3, in seconds from the rollout's start in the control plane. Cells have when half, 90% and all of the workers had finished.

| Phase | Release, run 2 | Release, run 3 | Rollback, run 2 | Rollback, run 3 |
| --- | --- | --- | --- | --- |
| Transfer | 48.5; 49.1; 49.1 | 48.7; 49.1; 49.2 | | |
| Turn | 57.2; 108.8; 143.3 | 57.2; 109.9; 140.9 | 0.4; 9.4; 10.5 | 6.6; 15.6; 18.0 |
| Drain | 60.2; 109.8; 143.3 | 60.0; 111.0; 140.9 | 3.5; 11.3; 12.6 | 9.6; 17.3; 19.4 |
| Load | 64.3; 113.8; 147.4 | 64.0; 115.0; 144.9 | 7.6; 15.4; 16.6 | 13.0; 17.3; 18.5 |
| Workers that finished a load | 58 | 58 | 36 | 40 |
| Median drain; median load | 1.6; 4.1 | 2.0; 4.1 | 2.4; 4.1 | 2.4; 4.1 |
| Confirmed | 19.2 | 18.6 | | |
| Committed; active | 55.5; 55.8 | 55.3; 55.7 | 6.4; 6.8 | 6.3; 6.6 |
| A router had a queue | 49.3-67.8 | 49.7-73.2 | From 0.6 | From 0.6 |

The last drains were last because they waited for their turn: the planner drains the workers that the new version does not need later. The median drain and the swap, 6.5 s together, account for the rollback's commit.

## 17 s swaps, and a lost reference

On five saturated cores, with a quarter of the bytes and 200 ms tokens, the 17 s case took 76.9, 21.8 and 36.8 s, and the release that loses a reference 116.8 s, with repeated elections.
On 10-11 idle cores at e6566876, unscaled but with 60 s starts, they took 69.1, 20.0 and 34.7 s, and 56.6 s. The 4 s case took 56.2, 6.9 and 29.6 s. Each is one run, and the last two figures are within 2% of their targets.
