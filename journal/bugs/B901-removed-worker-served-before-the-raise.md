# B901: During an upgrade, workers serve weights to a removed worker of a large site

- **Status:** fixed
- **Found by:** a test on real processes
- **Tests:** `TestUnlistedWorkerOfALargeSiteIsServedOnlyIfRemovalsRevoke` in `internal/model/relay`
- **Changelog:** none, because no release has the bug
- **Upgrade step:** none
- **Cost:** Below cluster version 6, a site that has lost its first 48 workers by rank fetches from the origins, and not from other sites' workers. Workers of 4536d6f7 refuse it in the same way once their routers are upgraded.

## Symptom

A fleet of 4536d6f7 had a site of 52 workers. After `node remove` of one, the upgraded workers of another site still admitted its certificate to the relay. Those of 4536d6f7 refused it.

## Cause

A worker knows only 48 workers of another site, so it admitted any worker of such a site, and relied on the revocation. A removal revokes nothing below cluster version 6.

## Fix

A worker admits an unlisted worker only from cluster version 6 on, whose raise also revokes the earlier removals.
Keeping the whole registry until then would change the base of the deltas at the raise, without a new log index.
