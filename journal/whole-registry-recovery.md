# Recovering the registry whole

## Problem

A router recorded nine fields of each member. A recovery merged them into the surviving registry one by one, and had to spare whatever its own log had changed since.
It found those changes with a regular expression over the audit log, whose arguments are cut at 1,024 characters, and ordered the records by
`2*index + hasOrigins + 2^63`. Each report changed the result of the next, so the order of the reports mattered. B12, B124, B160, B171, B184, B209, B228, B240-B242, B288, B306 and B311
are all a missing field or a wrong order. A new field, such as a router's region, was lost unless three functions named it. Versions, removals and most drains of the lost log did not survive at all.

## Model

    registry = the newest registry on any router's disk + this log's commands that it lacks

- A router stores the registry as it received it, without the control nodes and the keys.
- The state keeps its latest commands that edited the registry, typed, up to 256 KiB. A recovery drops none.
- `AdoptRegistry` starts from a router's registry, and replays the commands that its lineage lacks. Those are the recovery's own, and those of a reverted group.
  Each adoption starts afresh, so the order of the reports cannot matter, and a wrong choice is undone by the next.
- Keys and revocations stay a union, and epochs a maximum. The serving state was already selected whole.

It needs no witnesses, so a fleet of one site recovers like one of twelve.

## Options

| Option | Result |
| --- | --- |
| One snapshot from a majority of witnesses (`witness_sets.pml -DOVERRIDE`) | Not built. A fleet of under three sites, a backup without a set and a fleet that has lost power need the seal by all routers anyway, so it adds a second path and deletes none. It would spare the drain of a lost site. |
| The newest snapshot wins, and a recovery accepts only "exclude this node" | It loses what a reverted group has confirmed (B184, B209), which survived before. |
| A three-way merge by reflection | A command that sets the value which a stale record already has leaves no difference, and is lost (B306). |
| A change index for each member | A drain during the recovery would keep the backup's slots and address with it. |
| The newest snapshot, and a replay | Chosen |
| Routers store the whole `Snapshot` | Rollout history, command results and audit records would go to 300 routers at each change. Workers would still need the small serving state, for a fleet whose routers are erased. |
| A fleet ID in each data directory, checked when it opens | Not built; see below. |

Four rules were needed beside the replay:

- **The replay runs on a copy, and only its registry is kept.** Replaying a removal raises the node's generation again, which would revoke the machine that has joined under that name since.
- **A command's preconditions are adapted.** A removal of ten nodes must not fail because the adopted registry lacks one.
- **A node that the adopted registry lacks stays until the recovery ends.** The lost log may have added it again, and it may have the only record of the last epoch.
- **If the replay log does not reach back to the fork, nothing is dropped.** The two registries are united. That covers a group that was founded again, a backup of v0.5.0, and the partial records of its routers.

## Why no mark decides which fleet a disk belongs to

The review expected a fleet ID to delete the vote between groups, and most of 1,500 lines with it. Every data directory already has one: the group ID, in `epoch.json` and `raft.db`.
What a node lacks is the ID to compare it with. Two supported cases give it the same disk and the same configuration:

1. The fleet directory and the control disks are lost. The operator runs `init` again, and overrides (B245). The routers' disks are the only copy of the fleet.
2. A worker's disk is reused from another fleet (B6). It must be ignored.

Only a count of the other nodes tells them apart. A refusal at start-up would end case 1, or need a new command for it. And the disks of v0.5.0 have no such mark, so the vote would have to stay for them.

## Size

Lines of Go without tests:

| | Before | After |
| --- | --- | --- |
| Recovery and history in `leader` | 1,275 | 556 |
| `recovery` (new) | | 547 |
| `history` (new) | | 345 |
| In `state` | 857 | 1,024 |
| In `controlapi` | 304 | 306 |
| In `consensus`, `control` and `origin`, unchanged | 1,489 | 1,489 |
| Total | 3,925 | 4,267 |

**The total grew by 342 lines, where the review estimated a fall of 1,500.** The adoption and the replay are 257 lines, about what they replace. The state machine's half of the old merge (87 lines) must stay to replay the
logs of v0.5.0, and so must the rules for the serving state. The two new packages have their own imports and documentation. `origin/orphans.go` stays, because a push can be confirmed just before a loss that no router sees.

What changed is the cost of a new field, which is none. `TestEveryFieldOfTheRegistrySurvivesARestore` fills every field by reflection, and passes it through `epoch.json`.
A field of `DesiredState` or `Snapshot` outside the registry still comes from the surviving state alone.

## Costs

- With control nodes of both versions, a recovery that needs a router's registry waits until the running ones are upgraded, and `status` says so. A recovery that one of v0.5.0 leads works as before.
- If the replay log does not reach back far enough, the audit log says which nodes the surviving log has changed. At first the whole site's surviving entries won, which undid joins ([B880](bugs/B880-later-command-undoes-a-sites-changes.md)).
- The lineage alone now tells a reverted registry from the lost one. The lineage of the log that a restore replaces (B240) decided only where the clocks of B287 are wrong.
- A restore registers the lost log's versions again. If the origins have lost them too, those are unready until a push or a removal, as for the backup's versions.

## Checks

Every earlier test keeps its assertions, and those of `leader` also pass when each router sends the partial record of v0.5.0. In 40 random histories, the restored registry equals the lost one, whatever the order of the reports and elections.

A new fleet on the same machines once refused a push with `control_state_lost`. Its routers had refused the new group just before they were stopped, and the leader counts a router as running for 3 s after its last
renewal. On real processes, pushes failed until 2.9 s after the stop and succeeded at 3.4 s. The leader cannot tell a stopped router from a slow one, so the procedure now has that wait.
