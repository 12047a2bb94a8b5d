# B137: An override while the majority runs behind a partition makes two groups

- **Status:** open
- **Found by:** the design of the override (docs/recovery.md)
- **Tests:** `TestOverrideBehindAPartitionLeavesOneLeader` in `internal/control/consensus` (expected to fail)
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** none
- **Known issue:** `quorum override` while the unreachable control nodes still run as a majority makes two groups, and clients can see epochs out of order once the recovery ends.

## Symptom

The operator overrides on a node that is cut off, while the others still run. Both sides have a leader. If the operator also drains the other side's sites, both grant leases.

## Cause

From one side, a partition and a lost majority are the same, so the command relies on the operator's statement that the other nodes are stopped.

## Fix

None is possible for nodes that neither the operator nor the overriding node can reach. B8 refuses the override if the operator reaches them, and B105 keeps the majority's later changes if the recovery has not ended.
A drain during the recovery of the only node with the last epoch, and an override on a clock that is behind an earlier one, also remain. No fix was tried for those.

## Verification

The test shows two leaders after a minute.
