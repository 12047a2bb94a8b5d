# B153: A job that creates API keys blocks every commit

- **Status:** fixed
- **Found by:** independent testing of dbf114e
- **Tests:** `TestGate` in `internal/control/state`
- **Changelog:** A series of key changes, pushes or joins no longer delays a rollout or a rollback.
- **Upgrade step:** none
- **Cost:** The control state has one more index for each site, from cluster version 5.

## Symptom

While four loops created 17 keys a second, `rollout undo --urgent` did not commit for 45 s, and the status showed no stall.

## Cause

The gate discarded every report that was older than the last change of the registry, because registered slots may have changed. The registry also holds keys, credentials and versions.

## Fix

The state records the last entry that changed each site's members or its drain, and the gate discards only that site's older reports. Below cluster version 5 the old rule remains, because all members must apply a commit alike.

## Verification

The test's cases for a new key and for a change of another site fail without the fix. `rollouts/key_creation_blocks_every_commit` passes.
