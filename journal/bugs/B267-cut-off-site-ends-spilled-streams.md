# B267: A site that is cut off ends its spilled streams, although its own workers could finish them

- **Status:** fixed
- **Found by:** a review of ecccb42
- **Tests:** `TestStreamOfALostPeerWaitsForASlotOfItsOwnSite` in `internal/router/dispatch`
- **Changelog:** A spilled stream that loses the other site waits for up to `token_timeout` for a slot of its own site, not `resume_timeout`.
- **Upgrade step:** none
- **Cost:** Such a stream can pause for up to 1 min, with keep-alives, and precedes the site's new requests meanwhile.

## Symptom

At the partition of a full site, 14 resumable streams ended with `worker_failed`. The site's workers had their version, and freed enough slots within 11 s.

## Cause

A stream spills because its site is full, so all of them need a slot at once where none is free. Each had only the 5 s that suit the loss of one worker.

## Fix

A stream that has tokens, and has failed at another site, waits for `token_timeout` if a worker of its own site has its version. Low priority keeps `resume_timeout`.

## Verification

The test fails without the fix. In the scenario that showed it, real processes cut 14 streams before the fix and none after it, with a longest pause of 10.5 s.
