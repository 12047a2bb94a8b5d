# B255: In mid-rollout, a site whose workers do not reload refuses requests after `queue_timeout`

- **Status:** fixed
- **Found by:** independent testing of ecccb42
- **Tests:** `TestRequestWaitsLongerWhileOnlyOtherSitesReload` in `internal/router`; `TestSiteWithoutAssignmentsLearnsThatTheFleetHasSome` in `internal/control/state`
- **Changelog:** Requests keep `rollout_queue_timeout` at every site while any site's workers reload.
- **Upgrade step:** none
- **Cost:** One field in the desired state. An overload at such a site queues for longer during a rollout.

## Symptom

During a canary's bake, a site whose workers hold two versions refused over 50 requests of a burst within 750 ms. The other sites' requests waited 3-5 s and succeeded.
A site with only a router did the same.

## Cause

Between and after waves, a router inferred the rollout from its assignments, but it gets only those of its own site. The planner assumes the longer timeout
at every router, and the other sites' spill filled that site's slots.

## Fix

The desired state says whether any site has assignments. The field is derived for each receiver, so no stored data changes. With an older leader or router, the earlier rule applies.

## Verification

The router's test fails without the fix. `B255_site_without_assignments_does_not_wait` and its control exit 0.
