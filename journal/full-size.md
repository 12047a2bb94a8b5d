# From one machine to 720 workers

The lab emulates links on TCP streams, with no packet loss and no congestion control. Separate VMs were the first
contact with real TCP. [measurements.md](measurements.md) has the full-size figures; this is how they came about.

## The first attempt, at c67d2df

| VMs | What happened |
| --- | --- |
| 63 | 1 GB took about 88 s against a floor of 56 s. After the changes in relay-distribution.md, 2 GB took 1.064x without load. |
| 64 | Under load, with `--bandwidth-limit 180Mbit`, staging took 134 s. The wrong guess was the limit. The likely cause was that the delays were set after the nodes connected, and the relay kept the lowest round trip that it had ever seen. It now follows a rising delay; that was not measured on VMs. |
| 64 | With every fault, 131.5 s to the commit and 10 s to the fence, because a new leader cancels early release. |
| 299 | 3 x 90 workers, no caps or delays, 15,000 requests/s: no failure in 1.4 million requests. One-core workers saturate at 29 MB/s, enough for the 18 MB/s of the full run. |
| 781 | Two healthy rollouts took 1.094x and 1.070x, and their rollbacks 1.25 s. The rollout with faults took 2.61x, left 10.8% of requests unserved, and stalled 32,742. |

### Where the generators run

| Option | Result |
| --- | --- |
| Separate VMs | Each token is a packet, and a VM's tunnel is single-threaded. At 1,000 requests/s it saturated near 100,000 tokens/s: 3,476 of 22,939 requests were unserved and 6 stalled. |
| On the router's VM | 210,000 tokens/s on 8 cores with no failure. Chosen, except for the site that loses power, whose histories must survive. |

The network had no ninth site for clients, so a client's retry at another site shared the 20 Mbit/s links with the
weights. Bandwidth was scaled down 70 times and traffic was not. To let site 8's clients fail over, the caps between
it and sites 2-7 were lifted shortly before its power loss, and stayed lifted. The caps out of the origins' site,
which set the floor, never changed.

### The rollout with faults

To get separate histories, new generators started while the old ones drained. Times are from that moment.

| Time | Observation |
| --- | --- |
| 5 s | Connections begin to fail. Worker restarts have just begun; there is no rollout or link fault yet. |
| 15-25 s | Over 10,000 requests/s are unserved. Routers log nothing and refuse nothing. |
| 25 s | The rollout starts. |
| 120 s | Site 8 is lost. |
| 170 s | Failures have nearly ended, with site 8 still down and its clients served elsewhere. |
| 250 s | Site 8 returns, 20 s before the others finish, and the gate then waits for it too. |

Of the failed attempts, 5.5 million were `connect_failed`. The first 100 stalled requests of each generator in sites
1-7 had all been sent to another site.

The first guess, that blocks held only by the lost site were never sent again, was wrong: the counters show one stripe
arriving late, with no duplicates. Its sender in the origins' site had restarted twice, and so had the backup.

Two later steps cut 23 streams, which were not diagnosed and did not recur.

## Reproduced small, and fixed

| Symptom | Cause | Before | After |
| --- | --- | --- | --- |
| Connections failed 5 s after the second generator started. | Linux scans every even source port before any odd one. Two generators passed 14,000 connections to one router, on a VM already at 88% CPU. Failed health checks then sent clients to other sites, over links far too small for them. The generator now sets `IP_LOCAL_PORT_RANGE`. | 2.5 ms (2.5-3.5) a connect with 16,000 open | 0.09 ms (0.07-0.10) |
| One stripe was two minutes late. | A restarted worker kept its relay roles while it rehashed ([relay roles](relay-duties.md)). | six restarts cost 20-22 s | 3.4-3.7 s |
| Killing the leader cost 10 s. | A new leader never retried early release ([lease fencing](lease-fencing.md)). | 10.1 s from commit to activation | 1.9-2.0 s |
| A healthy rollout took 1.19x on 244 VMs, although small sites were fine. | In a site of 90, the workers that cross the wide area also uploaded up to four local copies, and saturated their core ([relay roles](relay-duties.md)). | 133.8 s | 120.2 s, with 60 workers in those sites |

The first row is `go test ./internal/lab/load -bench AcquireConnection -benchtime 1000x -count 3`. It shows the mechanism;
neither the whole collapse nor the whole two minutes was reproduced. The fourth row was found only because a rehearsal gave two sites
their real size. Sampling each worker's `gulmora_relay_sent_bytes_total` beside `/proc/stat` showed the cause at once.

## Pair caps are not site caps

The target has a cap on each site, under which neither a cut link nor a lost site lowers the minimum cut. The VMs'
network has only pair caps, under which each removes a seventh of it.

| VMs | Build | Faults | Floor with those faults | Commit | Last site's token |
| --- | --- | --- | --- | --- | --- |
| 80 | b8cea79 | Site 8 lost at 60 s; a link cut from 75 s to 105 s | 125.7 s | 134.1 s | 144.4 s, 1.29x |
| 172 | eb16d23 | A link cut from 10 s to 40 s; site 8 lost at 68 s | 119.3 s | 125.6 s | 127.9 s, 1.14x |

Half of that gain is the retry of early release, and most of the rest is the easier order: site 8's lifted caps let the two sites
of the cut link catch up. The full-size runs used the second order, which is nearer to site caps and still never lets a site
receive more than the origins' site may send. The first order was not run again. It would have ended near 137-139 s, against a limit of 140.

## The second attempt, at 9780394

One set of generators ran throughout. Those of sites 1-7 neither retried nor checked health, so that a failure there
would count, instead of flooding a capped link. They recorded none in either run.

Run 1 met its rollout times, but two of site 8's six generators saw timeouts throughout, and 96 streams stalled for 30 s.

| VM of site 8 | CPU time that the hypervisor took | TCP segments retransmitted |
| --- | --- | --- |
| The router of all 54 sampled stalls | up to 47% | 379,157 |
| A generator with 3,952 timeouts | up to 66% | 63,595 |
| That generator's router | up to 29% | 28,478 |
| The other four routers | | 8,891-9,872 |

Each of those VMs carried about 23,000 tokens/s through its tunnel, a quarter of the rate that had saturated a tunnel
earlier, and the same as in the first attempt. The margin that matters is that of the slowest VM.
Run 2 cut site 8's mean output from 28 tokens to 6, on the same VMs, and passed the checker. The step in which a site is
cut off was not repeated.

## Timing faults at this size

- A change of one link takes 2-12 s to apply, a partition 11-19 s, and a site's power loss 6-9 s.
- To cut a site off across a cutover, stage with `--stage-only`, start the partition, and promote as soon as one of the site's routers
  stops answering. A fixed time misses: 3 s too late, the gate waits for the site's leases to expire instead.
- A site that returns before the commit is live again, so the gate waits for it.

## The plan under production conditions

The runs above had two resident versions, instant loads, origins in one site and no packet loss. Their fault order and one site's
outputs were also made easier after failures. This plan was revised after the rehearsals below, and committed before the full-size run.

| Part | Plan |
| --- | --- |
| Sites | Sites 1-6 have 105 workers and 8 routers each. Site 7, which fails, has 90 and 10. The network's eighth site holds site 7's clients and the operator. |
| VMs | 720 workers of 1 core; 48 routers of 8 cores, each with its generator; 10 routers and 10 generators of 3 cores for site 7; 5 control nodes of 2 cores in sites 1-5; 2 origins of 4 cores in sites 1 and 2; an operator of 8 |
| Network | Round trips of 80-250 ms, and 0.1% loss each way. CUBIC is the default, and BBR is permitted as in the deployment guide. The MTU is 60,000, because at 1,500 a VM's tunnel needs most of a core. |
| Caps | 23.8 Mbit/s on each directed pair of sites 1-7. A site without an origin can take in 6 x 23.8 = 142.8 Mbit/s, which is the minimum cut: the origins' sites can send 10 x 23.8 to the others. So 2 GB takes 112 s, and only if all six links are full. No cap changes under load. |
| Model | 2 GB of BF16. The two timed releases are fine-tunes with `--drift 1e-3`. The bad release adds one file, and the last has `--drift 1.6e-5 --checkpoint`. One version is resident, and a load takes 30 s after the last block. |
| Load | 55.6 requests/s for each worker, all with client IDs. Sites 1-6 have mean outputs of 240 tokens and 1,026 slots a worker; site 7 has 28 tokens and 120 slots. Each is at 65%. Site 1's clients use TLS and HTTP/2. |
| Retries | Clients of sites 1-6 never retry. Those of site 7 check health, and retry twice at other sites. Their first-token timeout is 15 s, not the earlier 3 s, because a request may queue for 12 s during waves. |
| Staged | When the last worker that was not restarted logs `verified` |

| Step | Faults, from its `rollout start` | Seconds | Core-hours |
| --- | --- | --- | --- |
| Start all VMs but the routers and generators | | 460 | 95 |
| Links, five pushes and the first version | | 130 | 27 |
| Routers, and load until steady | | 125 | 45 |
| Healthy rollout, and the last loads | | 210 | 69 |
| Rollout with faults | Every 30 s, 8 workers are killed for 10 s, so at least 1% are always down or loading. Site 7 loses power at 10 s, the link between sites 3 and 5 is cut from 20 s to 50 s, and an origin loses power at 30 s. The leader is killed 0.3 s after it proposes the second wave. | 210 | 69 |
| Site 7 returns | | 90 | 30 |
| Bad release | Every request to it gets a 500. | 55 | 18 |
| Site cut off | Site 7 is cut off for 70 s from about 55 s. Two control nodes and 15 workers lose power as soon as it is. | 160 | 53 |
| Logs, and checks without the workers | | 110 | 28 |

Limits of this plan:

- The budget is about 460 core-hours, for one run. If it runs short, the last rollout is stopped once the partition has healed.
- A worker's one core also runs its tunnel, and staging nearly fills it. The slowest of 720 VMs sets the staging time.
- Site 7 has 13% of the requests but under 2% of the slots, so its loss is far easier for the waves than the loss of an equal site.
  `scenarios/main-job.yaml` measures that case.
- Bandwidth is scaled down 70 times, and requests are not. A site's prompts are 215 Mbit/s, so a spill of 10% takes 15% of its links,
  where the target's would take 0.2%. Spilled and migrated requests still share the capped links, and their failures count.
- Failed-over requests come from the clients' site, whose links have delay and loss but no cap, as on the public network.
- When site 7 returns, its routers start after its workers have loaded. Otherwise they would spill more than its links carry.
- A lost site and a cut link each remove a sixth of a site's minimum cut, which they would not under site caps.
- At an MTU of 60,000, 0.1% of packets is up to 40 times fewer losses for each byte than at 1,500.
- Versions are pushed before the link between the origins is capped. The first version is staged while the links are being set, and
  the workers and origins then restart, so that none keeps a round trip from before.
- The origin's power loss drops no writes, because its files do not fit on the volume that can drop them. It is not writing then.

## The first rehearsals

They used about 130 core-hours, and none met the limit of 1.25x with faults.

| Rehearsal | Layout |
| --- | --- |
| 12 sites | `scenarios/main-job.yaml` on one 8-core VM: one run at b4060bc, and two at 4dd1d9c |
| 7 sites | Its first two steps with 7 equal sites of 12 workers and `link_bandwidth: 667kbit`: three runs at 4dd1d9c |
| 142 VMs | One run at b4060bc, with an MTU of 1,500, 2 GB, pair caps of 47.6 Mbit/s and 6,900 requests/s. The sites had 15 (TLS and HTTP/2), 4, 90 and 15 (failing) two-core workers. Every worker, and every router but the smallest site's, had its full-size load. |

| Measure | Target | 12 sites | 7 sites | 142 VMs |
| --- | --- | --- | --- | --- |
| Healthy: staged | 56 s | 51.4-52.0 s | 50.7-50.8 s | 54.7 s |
| Healthy: every client moved | 195 s | 155-156 s | 148-163 s | **214 s** |
| Healthy: failed requests | 0 | 0 | 0 | 0 of 1.48 million |
| With faults: staged | | 52-53 s | 65 s | 91 s |
| With faults: every client moved | 1.25x | **205, 216 and 218 s: 1.31-1.40x** | **260-286 s: 1.70-1.76x** | **295 s: 1.38x** |
| With faults: new requests failed | 0.1% | 0 | 0 | 0.02% |
| Bad release: gone after; clients reached | 30 s; 2% | 5.5-6.7 s; 0.3-0.6% | | 3.5 s; 0.9% |
| Site cut off, with power losses | nothing lost; it refuses | met | | met |
| Violations | 0 | 0 | 0 | **12,715 stalled requests** |

The scenario's own limit was then 1.25 x 195 s, so it passed while missing that ratio. It now checks the ratio, which
[later planner changes](waves.md#the-main-job-with-faults) meet on 12 sites.

To save VM time, the site of 90 was removed before the last two steps, and the control nodes got the planner fixes below. The last
step had one link at 250 Mbit/s, a cut of 35 s, and power loss on 2 workers instead of 15. The five pushes took 17-31 s each.

The stalled requests all came from the failing site's clients, and those sampled fell in the 100 s between that removal and their site's
return. There was no clients' site, so their failover lost one of its three capped links. The same routers' local clients had
no stall. [The next rehearsal](#two-causes-of-stalls) tested the causes.

| Symptom on VMs | Cause | Result |
| --- | --- | --- |
| The site of small workers reloaded 11 of 15 at once, and spilled 60% of its traffic. | When no large worker fitted the spare slots, the planner took small ones, all from that site. | Each site gives up only its share. It then reloaded 3 of 15. |
| Two sites reloaded 67% and 75% of their workers, 405 requests were refused, and the first round moved 7% of the traffic. | The gate passed before the planner saw the slowest site's workers as verified, so the others supplied every reload. | The same rule, checked by a unit test and not on VMs |
| A worker crashed. | The relay ran a connection that it had rejected after the dial, with no outbox. | Fixed |
| The healthy rollout took five rounds of 21%. | Half of the idle slots were slack for a site whose loss they could not cover. | Slack is kept only for sites that it covers. Not measured on VMs. |
| A link carried no blocks for about 10 s after a cut of 30 s. | Probably TCP's backoff | [The relay redials](congestion-control.md#after-a-partition) |
| Links out of the origins' sites were 15-50% used for 12 s. | Requests waited for blocks that had already left. | [Fixed](origin-sites.md#idle-links-out-of-the-origins-sites) |

### Why faults cost more than 1.25x

At utilization u and margin m, a round of reloads moves 1 / (u (1 + m)) - 1 of the traffic. Losing one of 12 sites, with the restarts, raises u
from 65% to 73%, and the rounds from 2.8 to about 4. Losing one of 7 equal sites raises it to 77%. Under pair caps the transfer also
takes 15 s longer. So most of the extra time is waves, and the faster the healthy rollout, the harder the ratio.

| Planner, on 12 sites at 4dd1d9c | Healthy | With faults | Ratio |
| --- | --- | --- | --- |
| As committed | 155 and 155 s | 216 and 218 s | 1.39 and 1.40 |
| Without the rule that each site gives up only its share | 156 s | 222 s | 1.42 |
| Only the required margin once a site is lost | 152 and 156 s | 197 and 194 s | 1.30 and 1.25 |

The last option was not adopted: it gives up the slack for a second lost site, and still does not reliably meet the limit. The runs of the
last two rows were stopped after that rollout, so their requests were not checked.

## The rehearsal with one-core workers

90 VMs ran all four steps with the plan's links, MTU, model and load for each worker, 3,950 requests/s in all, for 42 core-hours. Site 2
had 48 one-core workers and site 7 had 8. The others had 3 of two cores, because in so small a site every worker crosses the wide area.

| Measure | Result |
| --- | --- |
| Healthy | Staged in 51.5 s; every client moved in 153 s; 0 of 726,028 failed |
| With faults | Staged in 64.9 s; **200 s, 1.31x**; no new request failed |
| Bad release | Gone after 3.8 s; 0.64% of the clients |
| Site cut off | It refused, and no request failed |
| Violations | 0 in 2.7 million responses |

| VM | Cores in use: median (highest) |
| --- | --- |
| Worker, serving | 0.16 (0.27) |
| Worker, also staging | 0.74 (0.81), and the hypervisor took 0.18 (0.23) |
| Router and generator at 889 requests/s | 6.9 (7.5), so the plan now has 8 in a site instead of 7. Socket writes are 72% of the router. |

It showed two planner faults. Site 7's workers stayed assigned to the old version while they were down, so they loaded that one when they
returned. The bad release then took all 8, because none had the current version loaded. The site spilled every request for 75 s, and
refused 785 attempts. Both are fixed.

### Two causes of stalls

The same VMs then ran two overloads, each for 75 s at 445 requests/s.

| Overload | Result | Conclusion |
| --- | --- | --- |
| The clients' own link, capped at 14 Mbit/s | At least 2,000 stalls, after the first token. All but one of those streams had a local worker. | The router cannot deliver any byte, an error included. The earlier rehearsal's clients had such links, and only they stalled. Its histories are gone, so this is the likely cause, not a proven one. |
| A site without workers, whose five links had 1.5 Mbit/s each | 1,292 stalls, with and without a token | A fault in the router. Each failed attempt restarted the queue timeout, and lost links counted as one failure in 5 s. A request now has 20 s in all: a repeat on 26 VMs had no stall, and a longest wait of 25 s. Its router also lost its lease, and refused 7,147 requests for that, before [overloaded paths stopped gaining connections](congestion-control.md). `scenarios/traffic/spill-overload.yaml` checks it. |

### The page cache

In a profile of a staging worker's VM, the worker's own code was 22% of the core and its system calls 52%. Allocating pages alone was 23-31%:
each block allocates them for the base, the target and the coded copy. Twenty one-core VMs then staged two 1 GB fine-tunes without requests,
in four groups of five that changed options between the two.

| Reading the base | Median seconds of a core, with the hypervisor's: first; second |
| --- | --- |
| `pread` | 20.2; 14.4 |
| `RWF_DONTCACHE` | 14.7; 15.9 |
| `pread`, then `POSIX_FADV_DONTNEED`: chosen | 12.4; 10.2 |
| Both | 12.4; 12.0 |

Compared on the same VMs, eviction saves about 30%. That is two runs on VMs that differ by a factor of two, so it is a rough figure. A rollback
then reads the base from disk, so workers evict only a version above a third of their memory.

## The full-size run, at 9376e9e

One run on 796 VMs, for 450 core-hours: 40,031 requests/s, 433,000 open streams and 8.5 million tokens/s for 12 minutes. The checker
had all 58 histories and every worker's gate records, and recomputed 6.1 billion tokens. No node exited by itself.

| Step | Measure | Target | Result |
| --- | --- | --- | --- |
| Healthy | Staged: 70% of every site; 99% of the workers; the last | 56 s | **63.2 s; 74.4 s; 108.8 s** |
| | Every client moved | 195 s | 181.8 s, in 11 waves from 94 s |
| | Failed requests | 0 | 0 of 8,326,235 |
| | p99 first token, against 112 ms before; longest token gap | | 180 ms; 766 ms |
| With faults | Staged: 70% of every live site; the last worker that was not restarted | | 66.2 s; 74.0 s |
| | Every client moved | 1.25x | 186.7 s, 1.03x, in 8 waves from 97 s |
| | New requests that failed | 0.1% | 0 of 7,485,452 |
| | Streams cut | | 6,758, all open at site 7's routers when they lost power |
| Bad release | Gone after; clients reached | 30 s; 2% | 4.5 s; 0.69%. 951 requests failed. |
| Site cut off | Requests that it admitted; epochs lost | 0; 0 | 0; 0, across 9 waves |
| | New requests that failed; streams cut | | 0; **1,980**, all at site 7, with an error event |
| All | Violations | 0 | 0 in 28.8 million responses |

Of the healthy 182 s, 63 s are transfer and 119 s are waves: four rounds of 30 s loads. The pushes of the two timed releases took 12.5 and 22.3 s.

### Why staging missed

The workers had no CPU to spare. While staging, the median VM was 4% idle: it used 75% of its core, and the hypervisor took 19%.

- Links into the sites without an origin were over 88% used from 8 s to 32 s, and then as little as 34%. Stripes moved from their saturated owners
  to equally saturated backups: eight workers each fetched for sites 3 and 6, instead of four. In the rehearsal, the only large site had an origin, so this path was not tested.
- The six slowest workers had no idle time. The last needed twice the median's CPU even to serve requests. Waves did not wait for them.

The eviction above shows no gain here: the VMs were as busy as in the rehearsal without it, and the origins' sites took 52 s instead of 42.
They were twice as large, and there was no control group. Two-core workers staged in 54.7 s on 142 VMs, but have not run at this size.

The slow healthy transfer also flatters the ratio. With 52 s of transfer, the healthy rollout would take about 171 s, and the ratio be 1.09.

### Is the scheduler at fault?

The guess was that handovers among saturated workers starve the links. A simulation does not support it. It had 5 x 48 workers, origins in two
sites, pair caps with a wire floor of 45 s, and log-normal processor speeds. Storing a byte cost as much as moving four. Two seeds each:

| Median worker's load at the links' rate | Deviation of log speed | 70% of every site | Last worker |
| --- | --- | --- | --- |
| 30%, 60% or 75% | 0.15 | 46.5-46.8 s | 46.6-46.9 s |
| 90% | 0.15 | 47.3-47.5 s | 52-54 s |
| 95% | 0.25 | 50.5-51.8 s | 72-75 s |
| 110% | 0.25 | 56-59 s | 83-87 s |

Slow workers stop forwarding. In the one run that was traced, the last uploaded 0.01 copies, and its processor was busy for 74.7 of its 74.9 s.
`TestSaturatedWorkersDelayOnlyThemselves` keeps that property; its worst worker takes 1.11 times its own floor. The model has no memory pressure or tunnel.

On one machine, with one thread and its files in memory, a worker spent 10-13 CPU-s/GB on a 600 MB fine-tune. The kernel's first touch of each page was 32%,
the fake engine's read 14%, decoding 12%, writing the coded copy 7%, and receiving and sending 12%. No change to the relay would halve that, so
the figure needs workers with a second core.

### Differences from the plan

The request rate, the lengths and the order of the faults were as planned. Starting the routers and an idle wait cost about three minutes more than
planned, so the last two steps were compressed.

| Part | Difference |
| --- | --- |
| Links | They were set before any node started, so none restarted. That between the origins' sites got its delay after the first version. |
| Rollout with faults | It started 26 s after the healthy one. The link was cut from 28 s to 61 s, not 20 s to 50 s, because faults apply slowly. |
| Bad release | It ran while site 7's workers were restarting, so it reached six sites, which also served site 7's clients. A mistake in the restart schedule killed six more workers as it ended. |
| Site cut off | Site 7's routers returned 59 s into the rollout, between two waves, and the partition took effect about 13 s later. |
| | No worker there had loaded the new version yet, and 41 were reloading, so it was spilling. All sampled streams of the 1,980 were spilled. Refused requests succeeded at other sites. |
| | The check of refusals starts one lease after the partition was confirmed on all VMs, at 83 s. It does not show how soon refusals began. The routers logged their lapses at 81-82 s. |
| | Two control nodes, one of them the leader, and 15 workers lost power at 83-89 s, and returned 25 s later. The rollout ended at 146 s. |
| | **The partition never healed**, so the site's return from it was checked only in the rehearsal. |

## Running the plan

[`lab hosts`](lab-hosts.md) has replaced these steps. Their input files are in `journal/full-size/` at 7cf20d5c.

| Order | Where | Action |
| --- | --- | --- |
| 1 | Operator | `describe-fleet > fleet.yaml` and `gulmora init fleet.yaml`. Give site 1's routers a certificate for their names. |
| 2 | Network | Set every link's delay, loss and cap, except between sites 1 and 2 and to the clients' site. Restart any node that connected before. |
| 3 | Each machine | `sysctl -w net.ipv4.tcp_congestion_control=cubic net.ipv4.tcp_allowed_congestion_control='reno cubic bbr'`, and `ulimit -n 20000` |
| 4 | Operator | Generate and push v1 (`--size 2GB --safetensors`), and v2, v3 and v5 (`--from BASE --drift D --seed N`; push with `--base`). Their bases are v1, v2 and v3. v4 is v3 with `echo error > gulmora-fake-defect`. Keep each `lab digest`. |
| 5 | Operator | `key create load --client-ids`, whose secret is `client_id_api_key` in the generators' cluster files. Set the remaining links. |
| 6 | All | Start the workers and routers, and run `rollout start v1`. |
| 7 | Generators | `lab load --site SITE --traffic FILE --ca client.crt --duration 0`, with `--http2` in site 1. Wait 35 s. |
| 8 | Operator | `rollout start` v2; 35 s later v3; after site 7's return `v4 --canary 1% --bake 2m`; then v5. Inject the plan's faults. |
| 9 | Generators | Interrupt `lab load`, and run `lab check --summary`, which takes about 10 s. |
| 10 | Operator | `lab check *.summary --clock-uncertainty 50ms --run run.yaml --worker-logs logs` |

- Wait for an epoch before step 7. Until the first commit, `status` shows every slot as serving.
- Kill the leader from its own machine, when its log has `commit proposed` with `"wave_index":1`. The next leader may log that again.
- A version is staged at the workers' last gate record with `"event":"verified"`.
- Take the isolation's times from connection attempts on site 7's routers, because a partition takes seconds to apply. Keep its clients
  connected to both sides, and no control node in it.
- Starting 728 VMs took 450 s, copying files to them 105 s, adding 68 more 127 s, and fetching 615 logs 36 s.
- Search every log for `panic` and `fatal error`. Outside the lab, the checker does not notice a node that crashed by itself.
- A summary with client IDs is about 3.6 MB for six epochs, and an origin needs over 10 GB.

## The plan with swaps

This plan was committed before its rehearsals. It replaces the one above: engines start in 180 s and swap in 4 s, prefill is not
free, and clients have no IDs. One set of scripts runs it at full size, at one tenth, and on one machine.

| Part | Full size | One tenth |
| --- | --- | --- |
| Sites 1-6, each | 110 two-core workers; 10 eight-core routers, each with its generator | 11; 2 of four cores |
| Site 7, which is lost | 60 two-core workers, 1/12 of the slots in use; 20 four-core routers, each with its generator | 6; 2 |
| Requests/s | 40,000 | 4,000 |
| Workers in each batch of restarts; with a power loss | 8; 15 | 1; 2 |
| VMs; cores | 808; 2,026 | 94; 226 |

| Part | Both sizes |
| --- | --- |
| Other VMs | 5 two-core control nodes in sites 1-5, 2 four-core origins in sites 1 and 2, and an eight-core operator in site 1 |
| Network | As above: 80-250 ms, 0.1% loss each way, CUBIC with BBR permitted, an MTU of 60,000, and 23.8 Mbit/s on each directed pair of sites 1-7, so that 2 GB takes 112 s |
| Site 7's routers | They are in the network's eighth site, which has no delay to site 7's workers, and site 7's delays and loss but no cap to the others. |
| Workers | `slots: 906`, `resident_version_limit: 1`, and `fake: {load_delay: 180s, swap_delay: 4s, load_after_staging: true, token_interval: 50ms, prefill_concurrency: 1, prefill_rate: 212963}` |
| Load | 55.6 requests/s for each worker, with the default mix: 65% of the slots, and 30% of the prefill time. No client IDs. Every client uses TLS. |
| Clients of sites 1-6 | One router each, no retry, `probes: 0`, `read_interval: 500ms` |
| Clients of site 7 | Their own router and all of sites 1-6. `probes: 1`, and `{http2: true, retries: 2, connect_timeout: 1500ms, health_check_interval: 1s}` |
| Model | v1 is 2 GB of BF16. v2 and v3 are fine-tunes of it with `--drift 1e-3`. v4 is v3 with `--drift 1.6e-5 --checkpoint`. |

| Second of the load | Action | Target |
| --- | --- | --- |
| 35 | `rollout start v2` | Staged on 99% of the workers in 56 s; every client moved in 65 s; 0 failed |
| 195 | `rollout undo`. The longest stream of v1 has ended by then; the workers' logs must show that none has it loaded. | 8 s; 0 failed |
| 222, 255 | A batch of workers is killed, and starts 10 s later. Each then needs 180 s. | |
| 225 | `rollout start v3` | 90 s; 0.1% of new requests failed |
| 233 | Site 7's routers are killed, and its workers lose power. They do not return. | |
| 243-273 | The link between sites 3 and 5 loses every packet. | |
| 253-318 | Site 2's origin is without power. | |
| | The leader is killed 0.3 s after it proposes v3's commit, and starts 20 s later. | |
| 320 | `rollout start v4 --stage-only`, and `rollout promote` as soon as no router of site 6 accepts a connection | |
| 350-400 | Site 6 is cut off, with its clients. Site 7's clients reach both sides. | It admits nothing after one lease. |
| 353-375 | Two control nodes and some workers of sites 1 and 2 are without power. | No epoch is lost. |
| 425-440 | The load's last 15 s | Site 6 serves v4, and fails no request. |

| Full-size budget | Seconds | Cores | Core-hours |
| --- | --- | --- | --- |
| Start all VMs but 73 routers, and copy the files | 565 | 1,522 | 239 |
| Push and stage v1. The links and the other pushes follow during the engines' start. | 145 | 1,522 | 61 |
| Add the other routers, and wait for the swap check | 160 | 2,026 | 95 |
| The load | 440 | 2,026 | 248 |
| Drain, check and collect | 90 | 2,026 | 51 |
| Total, of 700 | 1,400 | | 694 |

Limits of this plan:

- The budget has no slack. Nearly 60% of it is spent before the first request.
- The last step cuts off site 6, not site 7, whose return would take a transfer and a start: 230 s, or 130 core-hours. So it runs with 1/12
  of the fleet still lost, and the return of a site from a power loss is not tested.
- Site 7's routers are killed and do not lose power, because their generators must survive. A client sees a reset in both cases.
- Bandwidth is scaled down 70 times, and requests are not. At full size, spill and migration between sites 1-6 therefore take 70 times
  their real share of a link. At one tenth they take 7 times, so the rehearsal does not show that they fit.
- Sites of 11 have two workers that fetch across the wide area, and sites of 110 have four. Two routers share a site's workers, not ten.
- The limits above on pair caps, the MTU, the pushes and the origin's disk still apply.

### Outcome

The full-size run was not made, because no rehearsal is known to have passed every step.

| Rehearsal | Result |
| --- | --- |
| One machine, `scenarios/main-job.yaml` | No violation, but the weekly release missed 60 s. |
| One tenth, 94 VMs, at 6ae8220 | The healthy rollout was active after 53.8 s. The records of the other steps were lost before they were read. |
