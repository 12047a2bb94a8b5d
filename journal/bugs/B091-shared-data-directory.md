# B91: A worker in an origin's `data_dir` deletes confirmed pushes

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestNodesCannotShareADataDirectory` in `internal/node/launch`
- **Changelog:** A node refuses a `data_dir` that another running node uses, and a worker refuses an origin's.
- **Upgrade step:** Give each node of a machine its own `data_dir`.
- **Cost:** none

## Symptom

With one `data_dir` for an origin and a worker, the worker deleted five of six pushed versions.

## Cause

Nothing recorded or locked the directory, and a worker deletes every version that it does not need.

## Fix

Each node locks its directory while it runs. A lock alone leaves the time of an origin's restart, so a worker also refuses a directory with `pushes.json`. A file system that cannot lock a directory gets only that check.

## Verification

The test failed without the check. `storage/worker_deletes_versions_of_origin_in_same_data_dir` and its control passed with the lock alone. The script now stops in its set-up, because `init` refuses such a description too.
