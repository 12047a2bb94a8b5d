# B69: One cut link between live sites refuses a site's canary clients

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestRequestReachesItsVersionThroughAThirdSite` in `internal/router/dispatch`
- **Changelog:** A router that reaches no site with a client's version sends the request through a site that does.
- **Upgrade step:** none
- **Cost:** such a request crosses two links. Two optional fields between routers; a router of an earlier release neither offers nor uses a relay.

## Symptom
Only site b had the canary's version loaded, and the link between a and b was cut. Site a refused its canary clients for the rest of the bake.

## Cause
The planner places a version by the fleet's slots and knows no links, and a request spilled only one hop.

## Fix
A router lists the versions that its site lacks and a peer offers. A router that has no worker and no peer with a version sends the request to the nearest such
router, which may pass it on once. The last router admits it, as with any spill. Loading the version in the cut-off site was rejected: it needs a report of
reachability, takes a reload, and takes a worker from a version that may have none to spare. A site that reaches no other site with a path to the version is still refused.

## Verification
The test uses the new field, so it does not compile without the fix. `requests/canary_clients_refused_behind_one_cut_link` exits 0 in runs in which only one
site had the version (2 of 2). Its control exited 1 once, with refusals at every site, while it shared one core with a build and other tests, and 0 on two free cores.
