# B64: A corrupt raft.db panics the node

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestNoCorruptPageHeaderCausesAPanicOrASilentLoss` in `internal/control/consensus`
- **Changelog:** A control node checks every page of `raft.db` when it starts, and exits with the file's name and the next step if one is corrupt.
- **Upgrade step:** none
- **Cost:** Each start reads the whole file once more (from the design).

## Symptom

A flipped bit in the free list gave `panic: invalid page allocation` at each start, and a cycle of pages exhausted the memory.

## Cause

bbolt checksums only its meta pages, and `Save` did not convert its panics.

## Fix

Before it opens the file for writing, the node checks that each page has exactly one use, and that each branch key matches its child. A panic in a write becomes the same error.
bbolt's `Tx.Check` was not used: it recurses into a cycle too. Reading the last index with `Cursor.Last` was tried, and never returns once a transaction has emptied every page.

## Verification

Without the check the test fails. `recovery/corrupt_freelist_panics_control_node` and `dependencies/corrupt_freelist_panics` pass.
The control runs pass too.
