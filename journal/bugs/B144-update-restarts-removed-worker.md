# B144: `node update` restarts a removed ephemeral worker

- **Status:** fixed
- **Found by:** independent testing of e3690c9
- **Tests:** `TestUpdateForgetsAnEphemeralWorkerThatWasRemoved` in `internal/provision/rolling`
- **Changelog:** none: it completes the fix of B13.
- **Upgrade step:** none
- **Cost:** one new field in the status

## Symptom

After a bad update had stopped an ephemeral worker and the operator had removed it, each repetition started it again, failed, and updated no other
worker.

## Cause

The fix of B57 remembers such a worker in `fleet/restarting/`, and a removal did not end that record.

## Fix

The status lists the departed workers that may return, and the update deletes the record of any other. This also covers a removal with a personal
credential. At cluster version 4, which has no such list, a departed worker cannot be removed.

## Verification

The test failed without the fix. `operator/removed_ephemeral_worker_blocks_node_update` and its control pass.
