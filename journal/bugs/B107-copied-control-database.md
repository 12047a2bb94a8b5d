# B107: A control node on a copy of another node's raft.db never rejoins

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestNodeWithACopyOfAnotherNodesDiskRejoins` in `internal/control/consensus`
- **Changelog:** A control node that starts on a copy of another node's data directory rejoins under a new Raft ID.
- **Upgrade step:** none
- **Cost:** none

## Symptom

The node showed as `voting`, was never ready, and named no cause.

## Cause

It checked that its Raft ID was a member, but not that the member had its name.

## Fix

It retires a Raft ID that belongs to another name when it starts.

## Verification

Without the check the test fails. `recovery/control_node_with_copied_database_never_votes` passes.
The control runs pass too.
