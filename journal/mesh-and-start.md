# The mesh of routers, and a fleet that starts at once

## Problem

Each router kept a link to every router of the other sites: 87,000 links at 30 sites of 10. Each answer to a probe scanned the site's workers under the dispatch lock, for 164 µs.
And 12 sites of 5 workers and 10 routers never started on busy machines, which was put down to the handshakes of that mesh.

## The mesh

| Option | Links at 30 x 10 | Verdict |
| --- | --- | --- |
| Every router | 87,000 | Deleted |
| One peer in each site | 8,700 | Its crash takes the site away for a detection and a handshake, about 2 s. |
| Two peers by rendezvous hashing | 17,400 | With 10 routers on each side, about one in nine gets no link from a given site (calculated). Spill is then uneven, and a quarantine misses that router. |
| **Two peers at evenly spaced positions of a ring** | 17,400 | Chosen. A site with fewer routers takes more peers, so every router has two links from each site. |
| Links only to the nearest sites | Fewer | Not built. A cutover needs the spare slots of all sites. |

An unreachable or drained peer stays in the list, and the next of the ring joins it. A replacement is retired once its predecessor is usable again, and closes when its streams have ended.
A router now passes on every update of a suspect request that its workers relay, because its own links reach only some routers. Probes within 10 ms share one offer, which bounds their share of the lock at 1.6% (calculated).

### Peers that stay connected

At first only a failed link replaced a peer, which needed no timer. That was wrong ([B620](bugs/B620-connected-peers-without-an-offer.md)). In these single runs, a site of 4 routers has no running worker, and spills 40 requests/s to
the only other site, at a simulated round trip of 80 ms. Three of that site's 6 routers, which are all the peers of one source, have a fault for 14 s. The figures are failed requests of about 550.

| Fault | 4536d6f7 | Failed links only | Also congestion and empty offers | Now: an announced stop, and a sudden silence in place of congestion |
| --- | --- | --- | --- | --- |
| Crash | 0 | 0 | 0 | 1 |
| Pause | 0 | 8 | 1 | 0 |
| Silent loss of the network | 0 | 15 | 2 | 1 |
| Shutdown | 0 | 22 | 2 | 0 |
| 20 kbit/s | 0 | 18 | 0 | 0 |

Replacing congested peers was a mistake. On a saturated path, more links each get less, time out and lose their requests. Here a site of 5 routers spills long prompts over two links of 3 Mbit/s,
at simulated round trips of 150-250 ms. The figures are completed requests of about 1,600, on shared cores.

| Rule | Runs | Completed |
| --- | --- | --- |
| 4536d6f7, which links to every router | 4 | 350-763 |
| Failed links only | 3 | 961-1,009 |
| Any congestion | 1 | 301 |
| Congestion with a late heartbeat | 3 | 713-870 |
| **The same, after prompt answers** | 3 | 914-985 |

What remains is the four round trips to a replacement's first offer, of which the queue hides 190 ms. An idle third link would only move that to three simultaneous faults.
A router judges offers only after 3 s with a lease of its own. Before that rule, the first epoch doubled the links for a moment.

## The start

**The guess was wrong: the fleet that never started had not opened one link of the mesh.** Its control nodes never formed a group. Each had the processor share of one process, and had to answer:

| Source | Before | Now |
| --- | --- | --- |
| Registrations | Every node to all five, four times a second while there is no leader, and each forwarded afterward | One random control node first; retries after 1-2 s |
| Renewals | Every router to all five each second, whether or not the last ten were answered | Only the preferred node gets one while it owes an answer |
| Handshakes | One for each request that finds no connection yet | One at a time for each pair of nodes |
| Workers without a router | Five whole registries every 2 s | All five get the worker's record, and answer in turns |
| The group's own links | A handshake was abandoned after 2.25 s, and begun again | That limit applies to TCP alone |

A router also runs at most 16 handshakes at once. A slot is taken after TCP has connected, and for at most 1 s, so dead peers delay no others, and frozen ones little ([B900](bugs/B900-silent-sites-fill-the-handshake-window.md)).

What each change gains was only bracketed, in single runs on 2 cores. With 8 sites of 15 nodes, all of them but the renewals' and the group's own left the fleet without a link after 70 s, and so did adding the renewals'.
With 5 sites, the old code had no leader after 60 s; with the renewals' change the fleet had all 650 links, but its leases still lapsed, because even its idle load needs more than 2 cores.

## Measurements

```sh
taskset -c CORES go test ./test/scale -run '^$' -bench SimultaneousStart -benchtime 1x -sites 12 -workers 5 -routers 10 -start-timeout 80s -executable BINARY
```

The time is until a new fleet has rolled out a small version. Engines start at once, and round trips of 80-250 ms are simulated. The three fleets ran at the same time on an AMD EPYC VM, old and new alternately, three times each.

| Sites x workers x routers | Cores | 4536d6f7 | 42446fdd |
| --- | --- | --- | --- |
| 12 x 5 x 10 | 8 | Not within 80 s | 22.2, 17.4, 14.4 s |
| 12 x 5 x 10 | 4 | Not within 80 s | **Not within 80 s** |
| 30 x 5 x 10 | 20 | Not within 80 s | **Not within 80 s** |

At e6566876, which also replaces peers that offer nothing ([B620](bugs/B620-connected-peers-without-an-offer.md)), the first fleet took 59.8, 38.5 and 31.1 s, and 4536d6f7 again did not start within 60 s.
The VM waited 305-550 s for its host's processors in each of those runs, so they do not show whether that change costs time. **30 x 5 x 10 did not start within 60 s on 24 cores either.**

## Thirty sites

30 x 5 x 10 still did not start. **The fleet had two stable states.** On a quiet VM, 7cf20d5c started in 23-25 s twice and not at all once, with three times the CPU time.
Its idle load is about 15 cores (extrapolated from 5.5 at 15 sites), so a burst saturates 24. The control nodes then get one process's share, 3-8% of a core where they need 25%, and lose their leader.
Four loops kept the machines saturated from then on. Profiles and logs on 9 cores showed each:

| Loop | Evidence | Change |
| --- | --- | --- |
| Handshakes of the mesh starve its open links. Each failed link, and each peer that still waits for its handshake, selects a further peer. | 39,622 failures of links in 80 s, where the mesh has 17,400. Routers had twice their descriptors. | The 16 handshakes became a congestion window of 2-16. A peer's deadline waits while handshakes are queued. |
| Each registration goes to all five control nodes, and each of them probes the node. | A registration needs nine round trips, and the hedge began after 1 s. 40% of a control node's time parsed the lab's address map, once for each probe. | A hedge of 3 s, no probe without a leader, and one address map for each process |
| Routers with late renewals ask every witness once or twice a second. | At 20 sites, routers went from 110 to 206 descriptors after the leader's loss, and stayed saturated. | No call is repeated while the same one is open. |
| Workers without a router poll all control nodes, and register, several times a second. | 1,000 workers on 9 cores left each control node a quarter of a core, and the start-up poll never completed. | After an attempt of 2 s or more, a node that has not heard from the group waits for its own age, up to 30 s, and closes its idle connections. The polls of a worker with an epoch record do not ([B882](bugs/B882-recovery-misses-a-worker-that-backs-off.md)). |

| Fleet | Cores | Before | After |
| --- | --- | --- | --- |
| 30 x 5 x 10, three alternating runs, with the first three changes | 24 | Not within 65 s; 22.9; 24.8 s | 19.1; 20.3; 19.8 s |
| The same, beside another fleet on the VM's other cores | 16 | Not within 62 s | **Not within 62 s**, also without the first or the third change |
| 2 x 500 x 2, single runs, with 20 s of provisioning; the fourth change alone | 9 | No leader within 60 s | A leader after about 10 s, in two runs. One was ready after 90 s. **In the other, the first rollout starved the group.** |
| The same, with all five control nodes on one core | 9 | | **No leader within 2 minutes** |

The run that became ready backed off after every failure, which was then narrowed. The window alone cut the failed links of 30 sites on 9 cores from 39,622 in 80 s to 908 in the first 35 s, in single runs with 2 and 5 workers. No run separates the gains of the second and third change:
16 cores are too few with or without them, because they barely carry the idle load. [6,000 workers on machines of their own](six-thousand-workers.md) started too.

### Wrong guesses

- **That the leader's one thread was the limit.** It never got a third of a core.
- **That fewer requests for each poll would do.** A third as many left 1,000 workers in the same state. While clients retry at any fixed rate, some fleet is too large.
- **That every failed attempt should back off.** A node that moved during an outage then registered up to 30 s after its end, which an existing test forbids. A prompt refusal shows that there is no overload.
  A recovery collects workers' records for only 10 s, so its leader's call also ends the wait.

## What remains

- An idle router needs 2.6% of a core with 28 peers, almost all of it for wake-ups: a ping on each link each second, and ticks of 50, 100 and 250 ms. That limits the lab, and no real fleet.
- If every control node was silent, rather than refusing, a node that started meanwhile registers up to 30 s after the group returns. A router's link, which delivers a registry, ends that wait.
- A control node does not put Raft before its clients' handshakes. Before the fourth change, 6,300 nodes cost control nodes of 4 cores their leader once, for 5 s. After it, those of 8 cores kept theirs.
