# Which history a node belongs to, and what a recovery restores

## Problem

Two runs on real processes gave clients a version that they had left.

1. At epoch 3, the founding data was installed again on every control node. Routers served epoch 3 on the new group's leases,
   and after a restart, on intact disks, its epoch 1. A holder compared only log indexes, and began at 0 in each process.
2. A backup from a bake was restored after the rollout had finished. Clients returned to v1, which no worker held: half of
   2,179 requests got 503. The record had one epoch and one version, and the surviving state supplied the cohorts.

The simulation had missed the second because its operator needed a disk whose recorded epoch was the committed one. During a bake the
record deliberately names the previous epoch, so no seed ever lost a quorum in a bake. Its precondition is now the last *wave*.

## Identifying a history

| Option | Result |
| --- | --- |
| An ID in the founding data | Useless: the reinstalled data is byte-identical. |
| Compare the stored epoch and log index | A group that lost entries outruns the index within minutes, and can reuse an epoch for another version or an earlier wave. Spin: `BROKEN_IGNORE_LINEAGE`. Kept as the rule below cluster version 4. |
| A random group ID from the first leader | Finds a group that was founded again, but not disks that all returned to a snapshot. |
| A hash chain over states | A node that missed one state cannot verify the next. |
| Each new leader logs a random ID | Changes the desired state at every election, which adds a round trip to the retry of an early release. |
| Every entry carries its process's ID, and a change of the desired state appends it | Chosen: 10 bytes an entry, no extra entry. Disks change only while a process is stopped, so every fork starts a new branch. |

Refusing was not enough. Four further rules came from the model and the simulation:

- A refusing router still reported capacity, so the forked group could commit a wave that nobody served, and then win the recovery.
  The leader now discards those reports (`BROKEN_COUNT_DIVERGENT_REPORTS`).
- Ordering records by epoch and log index let a fork at an earlier wave win. The wave now precedes the index (`BROKEN_ORDER_BY_LOG_INDEX`).
- A branch first began at its own first change. Renewals take log indexes without changing the state, so a copy's new branch could begin
  *after* the router's lost entry, which then seemed to be in the old branch. The model missed this, because its indexes had no gaps; 2 of about 9,000 seeds broke the epoch
  order. A branch now begins right after the previous change (`BROKEN_BRANCH_BEGINS_AT_ITS_FIRST_CHANGE`).
- Disks copied *during* a recovery, and restored after a later one, left a recovering group that every router ignored and
  no override could end. Found as a liveness violation within 200 focused seeds.

The way forward is the existing override, which a leader accepts while nodes refuse it. Starting one automatically was rejected: the
reinstalled group has no revocations or versions, and the operator may have a backup. Refusing every lease once one node diverges was also
rejected, because one old worker would stop the fleet. A router with an empty disk is refused only if most of its workers diverge.

## What a record holds

| Option | Result |
| --- | --- |
| The whole desired state | Every assignment would cost each worker an fsync and a report. |
| Each cohort's version after the pending wave, the open rollouts without their progress, and the worker's own assignment | Chosen. It changes about once a wave. |

A pending wave counts as active, because routers pass its fence without the leader. Without the assignments, every single-resident
worker would fall back to the previous version at once. Of 56 pairs of backup phase and loss phase, 32 failed before, and none does now.

The record first ignored the registry. On real processes: copy the control disks, revoke a key and an admin, stop every node, put the copies back,
erase one router, and start all. That router served the key, the admin worked, and `status` showed no problem, because every recorded position
preceded the copy. A router already rewrote its record for each registry, so its position now advances too. A worker's advances only for a revocation,
since each of 6,000 joins would otherwise cost every worker an fsync. Accepting a node's revocations in any group would need no outage,
but would let any worker revoke every admin.

## Running the mutants

A mutation used to cost one build, so the default run only checked that the edits applied. Now each mutated function begins with one copy of its body for each
mutation, behind an environment variable, and one build serves all. Pinning a seed for each mutant was rejected: any edit changes every
schedule. Instead a mutation can name its faults, which took `polling-workers-ignored` from seed 240 to 34, and twelve rare ones name a unit test.
The whole package takes 4 minutes of CPU, against 13 for the mutants alone without those two.
