# B187: After every control node was replaced, an ephemeral worker that restarts never returns

- **Status:** fixed
- **Found by:** independent testing of dbf114e
- **Tests:** `TestEphemeralWorkerReturnsAlthoughItsConfiguredControlNodesAreGone` in `test/access`
- **Changelog:** A joined worker remembers the current control nodes across a restart.
- **Upgrade step:** none
- **Cost:** One more small file, `controls.json`, in a joined worker's data directory.

## Symptom

The worker ran while the control nodes were replaced one by one. After its next clean restart it logged only that the control group was unavailable.

## Cause

Its configuration had the control nodes of its token. It had left the registry, so no router contacted it.

## Fix

A joined worker stores the registered control nodes, and tries them beside the configured ones. One that is stopped during all the replacements cannot learn of them, and needs `deploy/install-node`,
which rewrites its `controls`.

## Verification

Without the fix the test waited in vain for the registration. `recovery/ephemeral_worker_cannot_return_after_control_replacement` passes.
