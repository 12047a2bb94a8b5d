# B28: A router with an empty disk serves a reverted group's epoch

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestRestartedRouterNeverGetsALeaseFromARevertedGroup`, `TestWaitForTheFirstLeaseIsBounded` in `internal/control/leader`
- **Changelog:** A restarted router gets its first lease only once its workers or the other routers have confirmed the control group's history.
- **Upgrade step:** none
- **Cost:** A router that starts while most others hold no lease waits for its workers' first reports, or up to 4 s if they or another router are down (from the design). No restarted router serves during a loss of history.

## Symptom

After the control disks were reverted, a router with an empty disk served the older epoch and a revoked key for one lease.

## Cause

A router learns its workers from the first state, so its first renewal had no report that could contradict the group.

## Fix

Each renewal says whether the router has held a lease. If not, the leader grants at once only when most other routers hold one. Otherwise it waits for most of the site's workers and for every router, 3 s at most.
It grants no first lease while any node proves a loss. This also covers a router with an older copy of its disk, and a site that has lost all its records.
For a router of an earlier release the leader infers the flag (B263). If no running router or worker that it reaches knows the lost entries, nothing can detect the loss.

## Verification

Without the wait the first test fails. `recovery/empty_router_serves_reverted_group` passes: 0 of 496 requests were served.
The control runs pass too.
