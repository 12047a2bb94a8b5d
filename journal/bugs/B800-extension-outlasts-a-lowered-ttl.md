# B800: An extension outlasts a lowered TTL

- **Status:** fixed
- **Found by:** seed 9130 of the simulation
- **Tests:** `TestLoweredTTLLimitShortensTheExtension` in `internal/lease`
- **Changelog:** none, because no release has the bug
- **Upgrade step:** none
- **Cost:** A router that depends on an extension when `lease_ttl` falls can be without a lease for one round of votes.

## Symptom

A router had an extension of 5 s when the TTL fell to 2 s. It was then removed, and held its lease for 3.1 s after that command had succeeded. No older epoch was served.

## Cause

The leader lowers the TTL limit once its own longer grants have expired. It does not know the extensions.

## Fix

A router that adopts a lower limit shortens its extension to it, and drops its longer open rounds.

## Verification

The test and the seed fail without the fix.
