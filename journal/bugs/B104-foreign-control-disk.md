# B104: One control node with another fleet's disk takes over the fleet

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestNodeWithTheDiskOfAnotherFleetRejoinsTheMajority`, `TestNodeThatMissedTheRestoreOfAnotherGroupJoinsIt` in `internal/control/consensus`; `TestRouterRefusesAnotherFleetThatHasRecoveredToAHigherEpoch` in `internal/control/leader`
- **Changelog:** A control node whose data directory was used in another fleet gives up that log and rejoins, and the majority keeps its own.
- **Upgrade step:** none
- **Cost:** Messages between control nodes have two new optional fields. Nodes of earlier releases, and logs below cluster version 4, are not checked.

## Symptom

The two intact nodes retired their Raft IDs. The foreign node then led, and routers served the other fleet's version and refused the fleet's keys.

## Cause

Messages named no fleet, and every member joined any later generation. Within one generation, a foreign log could also win an election by its term.

## Fix

Each message has the group ID of the sender's log. Members with different IDs only answer each other's polls, and a member gives up its log once most of its configured control nodes have one other ID.
A restore can replace one group with another, so each generation records the ID that it replaced. The authority's certificate was rejected as an identity, because it changes in a rotation.
The only node of another fleet can lead before it reaches anybody, so routers and workers also refuse a recovered group with another ID, from cluster version 5.

## Verification

Without the comparison the first test fails. `recovery/foreign_control_disk_takes_over_healthy_group` passes, also with `--three`.
The control runs pass too.
