# B122: Records without an epoch outvote the fleet

- **Status:** fixed
- **Found by:** independent testing of 6c7ca13
- **Tests:** `TestRecordsWithoutAnEpochDoNotOutvoteTheFleet` in `internal/control/leader`
- **Changelog:** Workers that start with empty disks under a group that was founded again do not affect the restore of the fleet's history.
- **Upgrade step:** none
- **Cost:** none

## Symptom

Such workers outnumbered the nodes that had kept their records. The fleet's own backup was then refused as foreign, and a backup of cluster version 3 returned clients to an older version.

## Cause

The fix of B6 counted every record with a group ID as a vote, but a node with an empty disk takes the ID of any group.

## Fix

A record of another group counts only if it has an epoch, unless no record has one and the group has no version. While the running group has no epoch, its own records do not count against a router that has served. They still count against workers, so that a new fleet can start with a reused worker disk.
The first attempt still counted the running group's own records without an epoch. A backup of cluster version 3 gets its new ID from the leader's process, which can be the one that founded the empty group.

## Verification

With every record as a vote the test fails. `recovery/empty_worker_records_outvote_fleet` passes, also with `--old-backup`.
The control runs pass too.
