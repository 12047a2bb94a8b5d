# B50: Removing the leader stops every site, and an unstarted node disables the guard

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestRemovedLeaderGrantsLeasesWhileTheGroupNeedsIt` in `internal/control`; `TestUnstartedControlNodeDoesNotPermitARemoval` in `internal/control/leader`
- **Changelog:** A removed control node keeps granting leases while the group needs it, and the `--accept-outage` guard counts only voters.
- **Upgrade step:** none
- **Cost:** none

## Symptom

With one node down, `node remove LEADER --accept-outage` left every request refused. After `node add` of an unstarted node, a running one could be removed without the flag.

## Cause

The registry stood in for the Raft membership, which it leads by an unbounded time.

## Fix

Followers forward over the working Raft link, clients keep the leader's address when it leaves the registry, and the leader announces itself without an entry.
The guard counts voters, which also refuses to remove the only voter. A raise of the cluster version had the same mistake, and now waits for a removed node that still votes.

## Verification

Without these changes both tests fail. `recovery/removed_leader_stops_every_site` passes with 0 of 90 requests refused, and `recovery/control_removal_guard_counts_unstarted_node` passes.
The control runs pass too.
