# B80: `install-node` exits 0 without installing on a machine that once joined

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestStageNodeNeverReplacesTheKeyOfAJoinedWorker` in `test/deployment`
- **Changelog:** `install-node` fails with advice if the machine has another joined worker's key.
- **Upgrade step:** none
- **Cost:** none

## Symptom

After `node remove` of a joined worker and `node add` of a new one, `install-node` started the removed worker again.

## Cause

`stage-node` did not compare the name in the machine's `joined` marker.

## Fix

It refuses a marker with another name, because a mistyped destination must not cost a key. `node render-config NAME` also refuses the configuration of
another worker, as for a mistyped name, and a name that is now registered as a provisioned worker.

## Verification

The test failed without the fix. `operator/install_node_skips_formerly_joined_machine` and its control pass.
