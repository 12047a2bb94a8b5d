# Serving through a control outage

[witness-leases.md](witness-leases.md) has the protocol. This entry has the choices that it leaves to the routers and workers, and the default TTL.
Measured figures are from real processes on one host, of 32 cores unless stated, with simulated round trips of 80-250 ms and fake engines.

## Passing the state between routers

The protocol's messages carry a state, and a registry of 6,000 workers is about 400 KB (calculated).

| Option | Cost at 30 sites of 10 routers (calculated) | |
| --- | --- | --- |
| The state in each request, if the witness lacks it | A restarted witness gets 300 copies. | |
| Each message has a log index, and whoever is behind fetches from one peer | One copy, and one more round trip | Chosen |

A router's state has only its own site's assignments. Passing that on would send another site's workers back to the old version.
All assignments by name are 150 KB in each state. `fleet_assignments` has two bits for each member, which is 1.5 KB, and less than one site's names.

A router on an empty disk knows only the control nodes. So each request has its sender's address, and each round also goes to the routers of the sender's site.
A round is 39 small calls, once in 5 s, which gives a witness 60 calls a second. A router without a lease asks once a second.

## When to ask

Each vote delays the next early activation by up to 10 s, so a healthy fleet must not ask. "Half of the TTL is left" alone makes every starting router ask, because
a pushed state precedes its first grant. It therefore also waits for 3 s of silence from the control group.

**Wrong guess: an extension can restart the pause timeout, as a grant does.** A router asked once 1.5 s of the 3 s had passed. But the first round of an outage needs a TLS handshake
with every witness, which makes it three round trips, while the workers swap. With 12 sites on 3 cores, the loss of the control group at the commit refused 163 requests in 4 s.
A router that can be extended now has no pause timeout, because the fence bounds its pause. The same case then refused none, on 32 cores, and the slowest first token took 7.2 s.
The cost: a router that is cut off during the release itself queues for up to one TTL before it refuses, not 3 s.

## Reloads without a leader

The leader moves workers by assignments, also after a wave is active. Without it, a site that passes the fence has most of its workers on a version that no client gets.

| Option | Result |
| --- | --- |
| Give the workers a state in phase `ACTIVE` | Rejected on reading: assignments outlast the phase, so no worker moves. |
| Each router acts once its own lease is extended | Rejected: a router that alone is cut off would contradict the leader, through the same workers. |
| Once a quorum has had no leader for 5 s, assign the current version to each worker whose version has no cohort | Chosen. It also returns the workers that had loaded an uncommitted version. |

A returning leader's first states still have the old assignments, so a router keeps overriding those for the previous version until the next wave or rollback.
No log entry need follow an outage, so a router's revision replaces a worker's state of the same log index.

## Site leases

A router asks three workers twice a second, and names only workers that have voted. That excludes earlier releases and restarted workers without a further rule.
A lapsed site lease queues requests, because its usual cause is the router's own pause, and one local round trip ends it.

The late rollback of 12 sites, with one router dead from 3 s after its start, took 6.1, 6.4 and 6.9 s. It took 14 s at 4536d6f7, in an earlier measurement.

With the router dead from 2 s before the undo, one run had taken 8.9 s. Six runs on 32 quiet cores took 5.8-6.0 s, three of them at 7cf20d5c, and the router was blocked within 0.7 s of the undo.
A run of 5 sites took 8.3 s for another reason: two workers that had kept the old version began to swap 1 s before the undo, and had to finish before they swapped back.

## The default TTL

`lab run scenarios/cutover/lease-ttl.yaml`, with 5 sites and three runs. The host was overloaded in the third run, which has the high values.

| Case | 10 s | 5 s | 3 s |
| --- | --- | --- | --- |
| Rollback with a dead router | 1.7, 1.8, 2.5 s | 1.6, 1.5, 5.8 s | 1.9, 1.4, 1.8 s |
| Rollback with a dead site | 10.3, 10.0, 11.2 s | 4.9, 5.1, 6.2 s | 2.8, 3.2, 3.6 s |
| Rollback just after the leader's crash; no request failed | 7.8, 7.7, 10.3 s | 8.0, 8.0, 8.1 s | 7.6, 7.5, 6.9 s |
| Requests that fail in a site's partition of 6 s | 0, 0, 0 | 12, 18, 13 | 37, 40, 26 |
| Requests that fail in 15 s with 1.5 s of delay each way at one site | 0, 0, 0 | 0, 0, 0 | 110, 108, 121 |

Witnesses do make an election harmless at any of these TTLs. What a shorter one still gains is 5-7 s in a cutover that begins within one TTL of a site's loss.
It refuses requests in every brief partition, with or without a rollout, and a fleet of under three sites would again depend on each election. **The default stays 10 s.**

## Not measured

The load of an outage at 30 sites of 10 routers. With 5 sites, a router made 85-108 calls in an outage of about 70 s, which is one round in 5 s.
