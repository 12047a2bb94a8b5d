# B262: `node remove` confirms the removal of an unregistered node, which then registers and gets weights

- **Status:** fixed
- **Found by:** independent testing of ecccb42
- **Tests:** `TestRemovedNodeStaysOutAlthoughItWasNeverRegistered` in `test/access`
- **Changelog:** A node that `node remove` or `site remove` takes out of the fleet directory stays out, also if it had never started or a restore had dropped it.
- **Upgrade step:** none
- **Cost:** It needs cluster version 5. During an upgrade the command says that such a node must stay stopped.

## Symptom

A worker was added through `provisioned.yaml`, and removed before its first start. The command exited 0. The machine then started, registered itself and fetched a later version.

## Cause

The command sent nothing for a node that only the fleet directory had, and the control group refuses only the names whose removal it has applied.

## Fix

The command sends those nodes as `unregistered_names` of a removal, and the group records them as removed. That also covers the unregistered nodes of a registered site.

## Verification

The test fails without the fix. `B262_removal_of_unregistered_node_is_not_recorded.py` passes. With `--restore`, B228 now registers the dead origin again,
and in three of four runs the removal was refused, because the other origins were not ready directly after the recovery. The fourth passed, and so did a copy of the script with `--accept-outage`. A control node that a restore had dropped gets no vote after `site remove`.
