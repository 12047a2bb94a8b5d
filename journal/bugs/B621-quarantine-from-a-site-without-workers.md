# B621: A quarantine from a site without workers reaches two routers of each other site

- **Status:** fixed
- **Found by:** a review of the bounded mesh
- **Tests:** `TestQuarantineReachesRoutersThatHaveNoLinkToItsSource` in `internal/router`
- **Changelog:** A quarantine reaches every router, also from a site that has no running worker.
- **Upgrade step:** none
- **Cost:** `SuspectUpdates` has one more field.

## Symptom

One body that was sent to each of ten routers crashed ten engines, not two.

## Cause

An update reaches the whole fleet through the peers of its source's siblings, and only workers connect siblings.

## Fix

A router without a worker asks one peer that has workers to publish the update as its own. Routers of 4536d6f7 do neither that nor pass on a sibling's update, so
during an upgrade a body can cost two more engines at a router that has missed it.

## Verification

The test counts ten crashes without the fix. The bug was not shown on real processes.
