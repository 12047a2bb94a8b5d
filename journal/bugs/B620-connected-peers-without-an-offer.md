# B620: A router cannot spill while its two peers are connected but unusable

- **Status:** fixed
- **Found by:** independent testing of the bounded mesh against 4536d6f7
- **Tests:** `TestRouterReplacesPeersThatStayConnectedAndOfferNothing`, `TestRouterReplacesStoppingPeersWhileTheyStillServe`, `TestRouterReplacesFrozenPeersBeforeTheirLinksTimeOut` in `internal/router`
- **Changelog:** none, because no release had the bug
- **Upgrade step:** none
- **Cost:** A router links to every router of a site that offers nothing. `Capacity` has one more field.

## Symptom

A site without running workers spilled to the only other site. While two of that site's four routers shut down, 62 of 317 requests got `no_capacity`. 4536d6f7 refused none.

## Cause

Only a failed link or a drain replaced a peer. One that is stopping, has no lease or no workers, or is slow keeps its link. A frozen one was replaced only at the link's timeout.

## Fix

Every 100 ms a router replaces each peer that seems frozen, is late with its first answer, or has no offer. The replacement retires once the peer has been usable for 3 s.
A stopping router says so at the beginning of its withdrawal delay, while it still serves.

## Verification

[The mesh's entry](../mesh-and-start.md#peers-that-stay-connected) has the runs.
