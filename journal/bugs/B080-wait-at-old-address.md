# B80: `update-node` waits at a worker's old address

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestWaitFollowsTheRegistry` in `test/access`
- **Changelog:** `node wait` and `update-node` follow a node to its new address.
- **Upgrade step:** none
- **Cost:** none

## Symptom

After a change of address, the command polled the old one until its timeout.

## Cause

It read the registry once, before the restarted node had registered.

## Fix

It reads the latest registry each second while it waits.

## Verification

The test failed without the fix. `operator/update_node_waits_at_old_address` and its control pass.
