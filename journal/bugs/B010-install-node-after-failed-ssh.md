# B10: A failed SSH call makes `install-node` overwrite a private key or keep a truncated raft.db

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestStageNodeNeverReplacesTheKeyOfAJoinedWorker` and `TestStageNodeInstallsOnlyACompleteFoundingState` in `test/deployment`
- **Changelog:** `install-node` fails at any failed SSH call, and a repetition installs a complete founding state.
- **Upgrade step:** none
- **Cost:** one more SSH call for each worker in `node update`, by design

## Symptom

One failed connection made `install-node` install the dead worker's key over its replacement's. After a connection dropped in the copy of `raft.db`,
the repetition kept the part and deleted the source. Both exited 0.

## Cause

`stage-node` took every failure of `ssh test -e` for "no marker", and extracted the founding state in place with `--skip-old-files`.

## Fix

The marker is read by a call that succeeds whether or not it exists, also under `node update`. The founding state is extracted beside its target,
synced and hard-linked into place. The source is deleted only if the installed file has its checksum. Otherwise it moves to `removed/`, so that it is
neither lost nor installed on a later empty disk.

## Verification

Without the fix both tests failed. `operator/install_node_overwrites_replacement_key`, `operator/stage_node_keeps_truncated_founding_state` and their
controls pass.
