# B278: An unready origin advises a removal that is refused

- **Status:** fixed
- **Found by:** independent testing of a93535e
- **Tests:** `TestRestartedOriginOfARecoveredFleetWaitsForASilentPeer` in `internal/origin`
- **Changelog:** none: the fix of B271 caused it, and no release had it.
- **Upgrade step:** none
- **Cost:** none

## Symptom

In a fleet that had had an override, one of two origins was lost and the other restarted. Its readiness error advised `node remove` of the lost one, which was refused because no origin was ready.

## Cause

Since B271's fix the survivor is unready until that removal, and B186's guard refuses a removal that leaves no ready origin.

## Fix

Only the advice changed: it and the manual now name `--accept-outage`. The guard stays, because the lost origin may have the only copy of a version, which is why the survivor is unready.

## Verification

The test's new assertion fails without the fix. `B278_removal_of_lost_origin_is_refused` still exits 1, because it expects the removal to succeed without the flag. With the flag, the tester's survivor was ready after 1.2 s.
