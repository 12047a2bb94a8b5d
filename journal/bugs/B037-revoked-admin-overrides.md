# B37: A revoked admin overrides a healthy group through a cut-off control node

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestOverrideOfARevokedAdminOnACutOffNodeChangesNothing` in `internal/control`; `TestMajorityRefusesTheGenerationOfAnAdminThatItRevoked`, `TestRevocationAfterAnOverrideDoesNotUndoIt` in `internal/control/consensus`; `TestRecoveryOfARevokedAdminNeverEnds` in `internal/control/leader`
- **Changelog:** A revoked admin can no longer override the control group through a node that missed the revocation.
- **Upgrade step:** none
- **Cost:** An override waits up to 2 s for nodes that do not answer (from the design). Messages between control nodes, the header of raft.db and renewal responses have a new optional field; nodes of earlier releases ignore it, and do not check the requester.

## Symptom

The admin's backup and override exited 0. When the link healed, the majority joined the new generation and lost a push and a drain.

## Cause

A node checked only its own revocations, the command counted a refusal as no answer, and every node joined any later generation.

## Fix

- The command stops at the first node that refuses its certificate. That alone leaves the RPC open to a cluster file with one node.
- The node asks every node that it knows for revocations first. A node that is cut off learns nothing from that.
- Each generation therefore names its requester, on disk and in every message. A member whose own log has revoked the requester does not join, and routers that know of the revocation ignore the recovery.
  The generation's nodes return to the old one when its leader refuses them.
- A recovery stops when it learns that its requester had been revoked before it began.

Erasing the generation on any node's report was rejected: one worker could then destroy the only log. Two nodes that left a refused generation at first pulled each other back into it, so each remembers it.
A router that was cut off together with the node has seen the recovery, and needs a valid override, which keeps the majority's log. A cut-off node can still give a backup of its state from before the revocation.

## Verification

Without the checks the tests of a refusal fail. `operator/revoked_admin_overrides_quorum` passes, with no refused request.
The control runs pass too.
