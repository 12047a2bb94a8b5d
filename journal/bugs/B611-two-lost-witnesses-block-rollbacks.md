# B611: Two lost routers block every rollback until a healthy site is removed

- **Status:** fixed
- **Found by:** independent testing of 349593ea
- **Tests:** `TestRolloutNeedsNoOperatorAfterAnyTwoRoutersStopTogether`, `TestStoppedRouterCountsTowardSealAfterLongestExtension` and `TestNodeRemovalIsStatementOnlyIfQuorumNeedsIt` in `internal/control/leader`
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** A fleet of up to eight sites has more witnesses. If half of their weight stops together, a rollback waits for the operator's command, and for 10 s after it.

## Symptom

A fleet has three sites of two routers. Two witnesses die together. Every site still serves, but `rollout undo --urgent` stalls, and `node remove` refuses both routers.
Starting one again ends that. If they had joined with a token and have lost their keys, the only remedy is to stop and remove a whole site.

## Cause

The leader replaces a witness only with a seal of the old set, because two silent witnesses may be extending each other behind a partition. Only `site remove` could state that one is stopped.

## Fix

`node remove --stopped` makes that statement for single routers, under the same [rule](../witness-leases.md#the-witness-set-and-the-upgrade-witness_setspml) and the same checks.
On real processes, the rollback was active 10.2 s after the command.

The command alone left the rollback waiting for an operator. The routers of a small fleet's site now [share its vote](../witness-leases.md#several-witnesses-in-a-site), so no two routers are a majority.
