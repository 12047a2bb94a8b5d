# B6: One record of another fleet makes a healthy group "lost"

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestRecordsOfAnotherFleetNeitherStopTheGroupNorEnterARecovery` in `internal/control/leader`
- **Changelog:** A router or worker whose data directory was used in another fleet is reported as `foreign_record`, permits no override or restore, and no longer supplies versions or keys to a recovery.
- **Upgrade step:** none
- **Cost:** A recovery of a group that was founded again can take one more renewal interval, 1 s (from the design).

## Symptom

One reused worker disk raised `control_state_lost`. The advised override served the other fleet's weights as `v1`, and the advised restore unregistered a push.

## Cause

Any one node that refused the log counted as proof of a loss, and a recovery merged records without comparing their group IDs.

## Fix

A record of another group is either foreign, or the fleet's own from before the group was founded again. The leader tells them apart by counting the routers and workers of each group.
A recovery defers such records until every node has reported, and then takes those of the largest group. Of the others it takes only the highest epoch and the TTL.
The same mistake let a foreign router supply its API keys and its list of members, and let a restore replace an intact log when a site had missed a recovery. That case now accepts only an override.

A fleet that was cloned from a backup has the same group ID, and records of cluster version 3 have none. A recovery cannot tell either from the fleet's own.

## Verification

Without the comparison of group IDs the test fails. `recovery/override_adopts_version_of_another_fleet` and `recovery/restore_accepted_by_intact_group` pass.
The control runs pass too.
