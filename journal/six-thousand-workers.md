# 6,000 workers and 300 routers

## The question

One machine holds about 1,000 nodes, and only while they starve. On 30 sites of 200 workers and 10 routers, with control nodes on machines of their own:

1. Does a fleet that starts at once serve within one engine start plus 60 s?
2. Does a registry change each second raise the p99 first token by at most 20 ms, in a site at its full 6,700 requests/s?
3. Do a release and a rollback take at most 1.2 times as long as on 12 x 60, while 1% of the workers restart? What do faults add?
4. Do `status`, the dashboard, `rollout timeline`, the witnesses and the prefix index hold, and what breaks first?

The scenario is `scenarios/hosts/thirty-sites.yaml`.

## Setup

The binary was 1d55f4ca, with default settings. 84 VMs had 614 cores. Site 2 had 10 VMs for its routers and their clients, and 10 for its workers. Every other site had two VMs of 7 cores,
**each shared by 5 routers and 100 workers**. The VMs lost 7-13% of their time to their hosts on average, and a few of them much more. Traffic between VMs went through tunnels on the same cores.

Simulated: the engine's start (30 s), swap (4 s), reference load (15 s) and tokens (50 ms), and round trips of 80 or 250 ms between five regions. The six sites of a region were 2 ms apart.
A version has 9 MB, and `--bandwidth-limit` stretches its transfer to 45 s, so the run tests the relay's coordination and not its throughput. That limit also holds for the references' sites.
A release's **limit** is therefore 45 s, plus the reference's 15 s and three round trips: 60.8 s. A rollback's is a swap and three round trips: 4.8 s.

Run A is the scenario. Run B followed on the same fleet, with a release and three rollbacks, and the workers of the shared VMs at the lowest priority, as if the routers had machines of their own.
The baseline is run B on 12 x 60 x 6, with 2,010 requests/s in one site, on 23 VMs. Each ran once. The 5.2 million responses, whose 1.1 billion tokens were recomputed, broke no promise.

## Results

| Case | Limit | Target | Run A | Run B | 12 x 60 |
| --- | --- | --- | --- | --- | --- |
| All 6,307 nodes killed, and started at once | 30 s | 90 s | 37.1 s | | |
| Release | 60.8 s | 1.2x | 71.4 s (1.17x) | **76.1 s (1.25x)** | 60.9 s |
| Release while a site, three routers, an origin and the leader fail | 60.8 s | | 71.5 s | | |
| Rollback | 4.8 s | 1.2x | **15.8; 11.6 s (2.3-3.1x)** | 5.8; **6.2; 6.3 s (1.21x in the median)** | 5.4; 5.1; 5.1 s |
| First token in site 2's cutover: median; p99 | 50 ms | 0.5; 2 s | 0.07; 1.53 s | 0.06; 0.41 s | 0.06; 0.30 s |
| p99 first token in site 2: steady; with a registry change each second | | +20 ms | 157; 123 ms | | |
| The same, at the median of all 300 routers | | +20 ms | **65; 101 ms** | | |
| Leader's consensus goroutine, for 30 s around the commit | | 15% | **34%** | | |
| Renewals with their responses, over 10 s: steady; the most | | 3 MB/s of reports | 0.5; **4.0 MB/s** | | |
| `status`, from the leader's region | | 1 s | 0.1-0.2 s | | |
| 25 s without a control majority | | No failure | No failure; p99 103 ms | | |

Site 2's steady p99 varied by more than the target, so its row shows only that a change costs less than that noise. The other routers shared their cores with the workers that each change wakes.
In run A, 199 of 3.05 million requests failed. 184 were at the killed routers and the frozen site. **15 were refused for a lapsed lease** at one router of site 7, whose VM was 96% busy or stolen. None failed in run B.
The second rollback of run A came while streams of the old version still ran. Run A's report also lists 13 workers that "exited by themselves". The lab had killed those, inside the frozen site, and no longer reports that.

## Where the time goes

Seconds after the command, or after the start. *Turn* ends when the leader assigns the version to a worker.

| Phase | Half | 90% | Last | Why the last were last |
| --- | --- | --- | --- | --- |
| Start: control nodes ready | 3.8 | 3.9 | 3.9 | |
| Start: routers ready | 33.6 | 34.1 | 34.2 | They wait for an engine. |
| Start: workers ready | 34.6 | 35.7 | 37.1 | 100 processes on one VM |
| Release A: transfer | 45.3 | 45.6 | 61.7 | A fault: 49 workers had restarted. |
| Release A: confirmation | 60.6 | 60.6 | 60.7 | Waiting for the reference |
| Release A: turn | 51.0 | 61.3 | 123.8 | Waiting: the last tenth keeps the old version's streams. |
| Release A: load | 65.3 | 67.2 | 129.2 | The same, and restarts |
| Release A: activation | | | 70.8 | **Waiting for the fence, because 10 routers were late** |
| Release B: transfer | 54.0 | 59.5 | 73.5 | Probably the workers' low priority, on VMs that were 22% idle. Not diagnosed. |
| Release B: confirmation | 74.2 | 74.4 | 74.9 | The transfer |
| Release with faults: transfer | 45.5 | 46.0 | 68.4 | Restarts |
| Rollback A: load | 9.3 | 10.4 | 34.8 | Restarts, and turns. It committed at 4.8 s, and became active at 14.8 s. |
| Rollback B: load | 9.2 | 10.9 | 39.9 | The same. It committed at 4.8 s, and became active at 5.4 s. |

Release A until 90% of the workers had loaded, in percent of the cores. *Other* is mostly the tunnels.

| VMs | Nodes | Clients | Other | Stolen | Idle | Disk busy | Sent Mbit/s | Busiest VM |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Control nodes | 3-7 | 0 | 2-3 | 1-2 | 88-94 | 0 | 2-5 | 20 |
| Site 2's routers | 36 | 14 | 11 | 12 | 27 | 0 | 37 | 89 |
| Site 2's workers | 22 | 0 | 6 | 13 | 58 | 5 | 64 | 58 |
| Shared | 56 | 1 | 8 | 7 | 28 | 6 | 69 | 94 |

A worker used 0.03 cores in the transfer. So the workers waited: 45 s for the bandwidth limit, 15 s for the reference, and 10 s for the fence.

## What broke first

**Early activation needs all 300 routers to answer within one second.** It failed in all four cutovers of run A, each of which then waited for its fence, 10 s after the commit. At the commit, half of the fleet begins to swap, and four desired
states arrive within 0.4 s. The late routers were on the shared VMs. Run B's priority removed that: all four of its first attempts succeeded. So routers need cores of their own, and the chance that
one is slow still grows with their number. In one attempt, a single router was enough.

A site lease covers only a router that is silent, and no slow one. The leader retried no attempt that had timed out, because every holder must have seen the latest state within another second. While workers restart, assignments change that
state about once a second, so that rule should probably name the cancellation's index. That is read from the code, and was not changed.

Next come these:

| Part | At this size |
| --- | --- |
| Leader | 1.1 cores and 344 MB in a cutover; 2-3 cores and 590 MB at the start. Of the consensus goroutine's 34%, 8 points were status requests and a scrape each second, 6 plans and 5 renewals. A planner on another goroutine would still leave 28%. |
| Assignments | After a commit, the restarting workers cause a new desired state about each second, for as long as old streams run. Each goes to every router and worker. |
| Router | 120 MB and 0.15 cores nearly idle, about a fifth of that for the offers to its 58 peers. 3 cores and 340-410 MB at 670 requests/s, the prefix index included. |
| Worker | 15-27 MB, and 1% of a core when idle |
| Witnesses | An outage doubled a nearly idle router's CPU time, and added about 100 descriptors to each on average. |
| Dashboard | 6.3 MB of JSON for each poll, in 0.3 s. No browser drew it. |
| `node list`; `rollout timeline` | 5.4 s; 6.8 s |
| Metrics | The leader has 11,600 series for workers, in 1.2 MB. The workers' own are about 130 each, so those matter more. |

## An earlier attempt

A shorter run put each site on one VM of 6 cores, and the control nodes on 4 cores. The new fleet was complete after about 20 s, but lost its leader once. It found that every router's copy of a state made a worker
reconcile, and that `status` searched every router for every node ([registry-deltas](registry-deltas.md), [site-reports](site-reports.md)). Its latencies are void: one generator sent all
requests through one tunnel, which also made every fetch of `rollout timeline` time out.

## Two earlier results

**651 requests without a token or an error for 30 s, on 2 x 500 starved workers. Not reproduced, and so not proved harmless.** That fleet did not start with 4536d6f7, or reliably with the new code, on the 9 cores at hand. Two mechanisms give that symptom without losing a request:

- The starved process can be the client or the router. A starved fleet of 30 x 3 x 1 had 4 such violations, while its generators started requests up to 18 s late and took up to 34 s to connect.
- Each attempt that reached a worker renews the request's budget, and only the fourth failure ends it. `TestRequestOnStarvedWorkersEndsWithAnError` gets its error after 36 s. A worker that sends heartbeats but no token keeps a request for
  `first_token_timeout`, 10 minutes. Promise 5 names no time; 30 s is the checker's limit.

**A rollout of 20 s instead of 8 on 30 x 3 x 1.** Still not diagnosed. With the same load on 8 cores of a quiet VM, in three alternating runs, 4536d6f7 took 7.7, 7.3 and 7.6 s, so the size alone does not cause it.
**fb5f196a took 12.4, 19.5 and 12.3 s.** The old runs had `serve_unconfirmed_swaps`, which no longer exists, so the new ones wait for a reference's load of 6 s. The slow run's further 7 s are unexplained, because its logs were not kept.
An early activation that fails would fit.
