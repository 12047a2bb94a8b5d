# B861: A router of v0.5.0 passes regional suspect updates to other regions

- **Status:** fixed
- **Found by:** independent testing of regions, before their release
- **Tests:** `TestRouterOfAnEarlierReleaseGetsNoRegionalSuspectUpdate` in `internal/worker`, and `TestOnlyWorkersOfThisReleaseRelayARegionalSuspectUpdate` in `internal/router`
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** A router sends its updates to each worker a second time, once it knows its version. A link that may receive none of them gets an empty message.

## Symptom

One router of a site in `eu` was returned to 4536d6f7, and had no lease. Two regional requests were quarantined at the other. When a router in `us` restarted, it received their request IDs and fingerprints.

## Cause

Workers relay updates between all routers of their site, with or without a lease. The earlier router ignores the region, and sends its quarantines on every new link to a peer.

## Fix

`SendSuspects` now requires the regions that its peer may receive. A worker withholds regional updates from a router that sends no slot claims, as none below cluster version 6 does.
A router withholds them from a worker below that version, which would relay them to any router.

## Verification

With the same steps, the marker in the request IDs was in the memory of neither the earlier router, the earlier worker nor any node in `us`.
