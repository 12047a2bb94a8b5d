# B14: A corrupt meta page of raft.db silently undoes the last write

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestSingleNodeThatMayHaveLostItsLastWriteWaitsForAnOverride`, `TestNoCorruptPageHeaderCausesAPanicOrASilentLoss` in `internal/control/consensus`
- **Changelog:** A control node with a corrupt meta page in `raft.db` no longer continues from an older state: it rejoins, or waits for `quorum override` if it is the only one.
- **Upgrade step:** none
- **Cost:** A torn meta page after a power loss also needs an override in a group of one node. The header of raft.db has a new optional field.

## Symptom

With one control node, a confirmed `key revoke` was undone after a restart.

## Cause

bbolt takes the older of its two meta pages if the newer is invalid. It assumes a torn write, which nobody was told had succeeded.

## Fix

The node checks both pages. If one is invalid, and the write marker does not prove that the last write is present, it retires its Raft ID and keeps its log.
It then rejoins a larger group. A single node says that it needs an override, which takes revocations, keys and epochs from the other nodes. Exiting as for other corruption would have discarded the only log.
A flipped count in the last leaf page also dropped the last entries without an error, so the header now records the last index.

## Verification

Without the check the first test fails. The second flips a bit in each of the first 72 bytes of every page. The bug has no script.
