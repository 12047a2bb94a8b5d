# B51: A priority key or a restore during an upgrade stops every router, and an open bake cannot pass

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestKeyLimitThatAnEarlierLeaderAcceptedTakesNoLease` and `TestRecoverySelectsTheClientIDRuleByTheRoutersReports` in `internal/control/state`; `TestRouterBelowTheOldestClusterVersionGetsNoLease` in `internal/control/leader`; `TestEveryCommandHasOneResultInAMixedGroup` in `test/mixedgroup`
- **Changelog:** During an upgrade, keys with limits and canaries are refused under any leader, routers of d2754fa keep their leases through a restore, and an open bake can pass.
- **Upgrade step:** none
- **Cost:** Two fields in the control state.

## Symptom

A d2754fa leader accepted `key create --priority`, and every router lost its lease when the version rose. A restore between waves did the same. A good canary stalled without evidence.

## Cause

Only a new leader checked the key. During recovery no router holds a lease, so the state concluded that all were upgraded, and the split cohorts then froze that rule.
Routers of d2754fa do not report which requests were answered.

## Fix

The client and a forwarding follower refuse the key, as in [B1](B001-refused-pause-splits-state.md). A key that an older client has created anyway takes no lease at version 5: old routers ignore its limits until they are upgraded.
A leader that could raise the version only to 4 waits for those routers.

At version 5 the end of a recovery selects the rule for client IDs from the routers' reports. Every cohort then gets a new, higher epoch, so the change is safe. While the cluster version is 4, the old rule applies.

The leader infers an old router's answers. Its "served" includes canceled requests, so an answer also needs a token interval, or a latency that the previous version has reached.

## Verification

Without the fixes, the state tests deny the lease, and the bakes with answers stall. `operator/priority_key_during_upgrade_stops_routers`, `recovery/restore_between_waves_refuses_old_routers`,
`operator/open_bake_stalls_during_upgrade` and their controls pass.
