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

A router also runs at most 16 handshakes at once. A slot is taken after TCP has connected, and for at most 1 s, so neither dead nor frozen peers delay the others.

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

## What remains

The failure at 30 sites is not diagnosed. Its cores were about 70% busy, by subtracting the other fleets from the VM's total. Two suspects are untested:

- The lab gives each of 457 nodes one thread, also the leader of 300 routers.
- A router whose renewals are late asks all 30 witnesses, which is up to 9,000 further handshakes. A starved fleet of 30 x 1 x 1 logged such extensions, and started in 39 s on 2 cores.

## The question for a cluster

One machine holds about 1,000 nodes. Do 6,000 workers and 300 routers that start at once converge within 60 s, when each control node has its own processors and gets
all 6,300 registrations, and what do the leader, `status`, a registry change and a rollout then cost?
