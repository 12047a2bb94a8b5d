# B182: Another fleet's control disk from before group IDs takes over the fleet

- **Status:** fixed
- **Found by:** a review of B104's fix
- **Tests:** `TestLogFromBeforeGroupIDsNeverReplacesThatOfAMajorityWithAnID`, `TestNodeThatMissedTheGroupIDStillCompletesAMajority` in `internal/control/consensus`
- **Changelog:** A control node whose data directory comes from another fleet of cluster version 3 or lower rejoins, and the majority keeps its log.
- **Upgrade step:** none
- **Cost:** Messages between control nodes have one new optional field. A node that was stopped while its own fleet left cluster version 3 also rejoins under a new Raft ID.

## Symptom

A node started on another fleet's `raft.db` that had no group ID. It won the next election by its higher term, and the others did not get their log back.

## Cause

B104's fix compares group IDs, and treated a missing one as a match.

## Fix

During its start-up poll, a node marks a log that predates group IDs. Members with an ID only answer its polls. It gives up the log once most configured control nodes, without itself, have one ID.
That is safe for a log of this fleet too, because such a majority intersects every quorum that the node was part of.

Without such a majority the node takes part as before, because it may be the fleet's own and needed for the quorum. Treating every log without an ID as foreign was rejected: the leader
applies the first ID before its followers do. Two logs that both predate IDs cannot be told apart.

## Verification

The first test fails without the rule. The bug was not shown on real processes.
