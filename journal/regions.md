# Regions

At 4536d6f7, 3 of 7 requests to a full site in Frankfurt spilled to Virginia. After a drain, Virginia generated 159 of a stream's
200 tokens, while the header and the usage record said Frankfurt. All engine delays below are simulated.

## Where a site's region lives

| Option | Result |
| --- | --- |
| A map in the control state, set by a command | Needs no restart. But a restored backup can return a site to a region that it has left, and a change would have to stop open streams and links. Not built. |
| In every node's configuration | Workers send nothing to other sites, so theirs could only disagree. Not built. |
| In each router's configuration, and registered from there | Chosen. A region is constant for a process, and enforcement reads no log, so no recovery can weaken it. A change costs a restart of the routers. |

The registry's copy serves `status`, the planner and `key create`. It also finds routers of one site that disagree, and that site then serves neither region.

## Enforcement

Only requests and suspect updates leave a site with anything of a request. `upstream.mayReceive` guards both, and trusts only the region that the
peer has announced on that connection. A router of 4536d6f7 announces none. The receiver checks each request again. The other paths needed no change:

- Token counts and the prefix index go only between a worker and the routers of its site.
- Bake samples and load reports are counts. A preview has no API key.
- The adapter keeps only the types of an engine's exceptions after its first request, so no error text in a report quotes a prompt.

A suspect update has the request's ID and a hash of its body. Confining all updates of a regional router would have let a request without a region
crash two engines in each region, so each update, record and tombstone carries its request's region instead.

While a regional key exists, a router of 4536d6f7 gets no lease, and such a worker gets no regional request, because its reports of a stall would lack the region.
Neither gets a regional suspect update ([B861](bugs/B861-earlier-router-forwards-regional-suspects.md)), and no such binary accepts the key ([B862](bugs/B862-downgrade-removes-a-keys-region.md)).

**Queues.** In one queue, a regional request at the head blocks requests that could spill anywhere. In two independent ones, those take each freed local slot first.
So regional requests have their own lists, and a younger request without a region may use only the upstreams that the waiting one may not.

**Relays.** The first version sent a regional request to any relay of its region. With the version only in another region, the relay refused it
8 times in 2 s, each time with the whole body. Offers now say which relayed versions are in the region. A relay announces the third site
before it forwards, so that the usage record has that site even if the attempt fails.

## Planner

Rejected: a floor of slots for each region, alone. It keeps Outgoing alive, but says nothing about when a wave fits. Instead the whole planner
runs again on each region's workers and regional demand, and that result limits the fleet's plan.

The table has 600 random layouts of 2-6 sites with 1-10 workers, at up to 65%, with swaps, waves or a preparation. Each step applied a plan and ended every load at once.

| Planner | Ended | Stalled visibly | Waited forever | A region had no worker for a version with clients | A restart left a region under 70% of its demand |
| --- | --- | --- | --- | --- | --- |
| Without regions | 590 | 10 | 0 | 103 | 60 |
| Floors and limits on waves | 480 | 116 | 4 | 0 | 0 |
| Final | 481 | 119 | 0 | 0 | 0 |

Every stall has a site of one or two workers, restarts without client IDs or sleep, or (3 layouts) three workers that must sleep. A whole fleet of two workers stalls at 60% too.

What failed on the way:

- The fleet's margin for the loss of a site took the spare workers that small regions needed. It now covers only the demand that can move.
- A preparation put workers to sleep in a region that had no start left, while the others waited for room.
- A wave that the regions cut to nothing could wait forever. They now use the fleet's margin, then the routers' queue, and then the rollout stalls.
- A reference engine, chosen before the traffic began, left a region of five workers at 81%. The rollback took 39 s, and that region's first tokens up to 15.6 s.
  A region now gets its reference back unless two standard deviations of arrivals fit beside the slack.
- In waves, a region of five workers that was ahead of the others gave up its second-to-last old worker, and refused 47 of the run's 21,971 requests. The host was
  overloaded, and the leader had been elected 5 s earlier. The logs do not show whether a late report or a dip had lowered the demand, so both are covered:
  a report stands in for a late one, and a region that is ahead keeps the preferred margin and takes workers back.

## Measurements

`scenarios/cutover/regions.yaml` has four sites of five workers at 65%. Two share a region, and every request is regional. These are single runs on three shared cores of an overloaded host, so the times are upper bounds.

| Case | Requests | Failed | Rollout; rollback | First token, p99 of the run |
| --- | --- | --- | --- | --- |
| One step, 4 s swaps | 7,092 | 0 | 40.7; 8.6 s | 9.1 s (2.1 s before the rollout) |
| Prepared, 30 s starts | 13,793 | 0 | 218; 7.8 s | 5.0 s (1.2 s) |
| Waves, 30 s starts | 23,944 | 0 | 322; 162 s | 3.7 s (1.3 s) |
| Waves, before the last change above | 21,971 | 47 | 259; 177 s | 1.9-19.3 s, by router |
| Waves, a second run | 16,077 | 0 | 149; 133 s | 4.5 s |
| `uneven`, one step | 5,399 | 0 | 36.1; 5.7 s | 4.6 s |
| `uneven`, prepared | 9,046 | 0 | 155; 6.3 s | 4.2 s |
| `uneven`, waves | 11,793 | 0 | 152; 98.9 s | 2.9 s |

In virtual time (`TestMeasureRollbacks/regions`, four seeds, 100 slots a worker), a rollback took 6.6-6.9 s and failed no request. First tokens took 0.8-1.4 s
at the median and 5.2-6.1 s at p99, and some waited over 1 s until 55-59 s. That misses the targets for a whole fleet, 0.5 s and 2 s. The likely cause, which was not isolated: each region must keep a
worker for its own last old streams, so one of five workers is out of service for as long as the longest lasts, and the queue drains at 81%.

## Checker

The load generator puts the region into each request's `X-Request-Id`, and the lab's workers log the IDs that arrive (`log_requests`). The checker compares those
with the topology, so it trusts neither routers nor headers. It also fails if a region has responses and no record, or any worker's log may be incomplete.

## Independent test

Each regional request had a marker in its prompt, request ID, client ID and `tracestate`. After each step, a script searched the memory, the log and the disk of
every node outside the region, and found the marker at those inside as a control. The steps were overload, drains, killed workers, partitions with and without a relay,
a control outage, canaries that fail, crash or hang, a change of a site's region, restores, an override, and an upgrade from 4536d6f7. No prompt left its region
while the fleet ran this release. B860-B863 are what it found. All 19 fault cases passed.

Two lesser things remain. A site whose workers all run v0.5.0 offers slots that it then refuses, so a regional request is retried within its region until the timeout.
And `status` reports no problem for one router of v0.5.0 without a lease, whose log does.
