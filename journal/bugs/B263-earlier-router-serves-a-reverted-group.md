# B263: A restarted router of an earlier release serves a reverted group's epoch

- **Status:** fixed
- **Found by:** a lead from independent testing of ecccb42, reproduced in virtual time
- **Tests:** `TestRouterBelowTheOldestClusterVersionGetsNoLease` in `internal/control/leader`
- **Changelog:** none: it completes the fix of B28.
- **Upgrade step:** none
- **Cost:** During an upgrade, B28's wait also applies to an earlier router that has restarted, or whose lease the group has expired.

## Symptom

In one random run, routers of d2754fa restarted while an older control majority returned. Clients got a lower epoch for one lease.

## Cause

B28's wait for the first lease depends on a flag in the renewal, which earlier routers do not send.

## Fix

For a router below cluster version 5 the leader infers the flag: the log had no lease of that process at its first renewal, and this leader has granted it none. A leader of an earlier release still grants at once.

## Verification

The first test fails without the fix. The second shows that a running router does not wait after an election. The random run was not repeated.
