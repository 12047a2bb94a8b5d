# B193: `node drain --wait` returns while a cut-off router still uses the worker

- **Status:** fixed
- **Found by:** independent testing of 7157d46
- **Tests:** `TestDrainWaitForAWorkerOutlastsTheLeaseOfACutOffRouter` in `test/access`
- **Changelog:** `node drain --wait` returns only once no router can start a stream on a drained worker.
- **Upgrade step:** none
- **Cost:** The wait takes up to one lease TTL if a router of the worker's site is cut off, stopped or of an earlier release.

## Symptom

A site had lost its link to the control nodes. The command exited 0 after 2 s, and the worker then started new streams.

## Cause

The command assumed that every router has a drain within 2 s. The fix of B80 waited for a lease only if the router itself was drained.

## Fix

Nodes export `gulmora_node_registry_log_index`. The command waits until each router of the worker's site has the drain or no lease, or until the longest lease TTL has passed.

## Verification

Without the fix the test's request was served. `recovery/drain_wait_returns_while_cut_off_router_uses_worker` passes.
