# Epochs and leases after an override or a restore

## Problem

Two runs on real processes broke the epoch order after a recovery.

1. A site's router and control node were stopped at epoch 1, while its workers went on to persist epoch 4. The other
   sites were lost. After an override the group committed epoch 3 again, with another version.
2. A backup was taken at `lease_ttl: 10s`, and the TTL was then raised to 40 s. After a restore the group waited 10 s,
   and a partitioned site served a stale epoch for 22 s more.

## Why 100,000 seeds and the Spin model missed them

Both checked a smaller claim than the documents made, and hid that in their environments.

| Gap | Effect |
| --- | --- |
| The simulated operator drained a site only once *a router had reported* the last epoch. The model's drain had the same guard. | The guard assumed what recovery has to achieve. A real operator cannot evaluate it. |
| Simulated workers had no disk and always reported epoch 0. The model had no workers. | The code that reads workers' epochs never mattered, and no mutation removed it. |
| A simulated router listed its workers from the simulation's own tables. | The real one dials only the workers of a registry, and a recovering group sends none. |
| Routers kept their disks. The TTL was constant for a run. | Neither fault had an input. |

More seeds could not have helped. The operator's precondition is now a fact about disks alone: some router or worker
has the last epoch, and its site is not drained. Whether recovery reads that disk is up to the code.

With only that change and independent faults, 5,000 seeds found the first fault, at seed 103. The TTL rules also
got a fault that produces their sequence. The old logic, as mutations:

| Mutation | Simulation | Spin variant |
| --- | --- | --- |
| `polling-workers-ignored` | Seed 106: unique epoch | `BROKEN_IGNORE_UNREPORTED_WORKER` |
| `recorded-ttl-ignored` | Seed 170: live set | `BROKEN_IGNORE_RECORDED_TTL` |

Seeds change with every edit of the simulation. The first extended model, with any backup and separate steps for
persisting and acknowledging a TTL, passed 49 million states and 4 GB. With the oldest backup only, it has 2.9 million.

## Reading the workers' disks

| Option | Result |
| --- | --- |
| Send routers the registry during recovery | Fixes the first run. It misses a site whose routers are all lost, and workers added after the backup. A router can also report before its links are up. |
| The leader dials every worker | A new service, and it misses unregistered workers. |
| Skip a number of epochs derived from the wall clock | Never repeats a number, but silently serves an old version, and epochs become ten digits long. |
| A worker sends its record in the poll that it already makes when it has no router | Chosen. The record now has the version too. |

Waiting for every worker would make each recovery of a large fleet manual, since some are always down. A router that
has held a lease since it started knows every epoch that it served, whatever happened to its disk. So workers are
awaited only if some router is lost or has restarted.

## Reading the disk of a control node that missed the override

With every router's and worker's disk erased, a restore committed epoch 2 although a stopped control node had epoch 4. That node then
joined the new generation, and a snapshot replaced its log unread. A joining node now puts its log's epoch record into each answer to a poll.
The leader logs the record before it adds the node, so the snapshot cannot destroy the only copy.

| When to wait for such a node | Result |
| --- | --- |
| Never: an override declares it lost | It is read only if it starts within about 10 s of the override. |
| Whenever recovery waits for workers | One restarted router would make the most common override wait for nodes that are dead. |
| When a site has lost the records of a router and of all its workers, or a router is removed | Chosen. Otherwise each site has reported what it served. It misses a fleet whose routers and workers were all restored to older copies. |

## Knowing the TTL

| Option | Result |
| --- | --- |
| Always wait for the largest permitted TTL | Safe, and 10 minutes of outage whenever a router is lost. |
| Routers record the longest TTL that they were granted | Fixes the second run. It fails if only the partitioned site was running when the TTL was raised. One long TTL would also slow every later recovery. |
| Announce a limit, and grant it once every router and worker has persisted it | Chosen. A stopped node delays a raise, and `gulmora status` names it. |

Exempting drained nodes from that wait was considered. A drained worker can be the only survivor, so it is not exempt.

## Lowering the TTL

A holder kept the longest TTL that it was ever granted, so after a change from 60 s to 5 s the fence stayed at 60 s until
each router restarted. The state machine has no clock to say when the long grants end. The leader now puts their
remaining time into each batch of renewals. In virtual time, a cutover with a dead router takes 41 s when it starts 20 s after the
change, and 5 s from 60 s on, also across a leader's failure.
