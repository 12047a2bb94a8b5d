# B283: In a recovered fleet, an origin that cannot dial its own address is never ready

- **Status:** fixed
- **Found by:** a review of a93535e
- **Tests:** `TestOriginOfARecoveredFleetNeedsNoRouteToItself` in `internal/origin`
- **Changelog:** none: the fix of B271 caused it, and no release had it.
- **Upgrade step:** none
- **Cost:** none

## Symptom

An origin without a route to its own registered address, as behind some NATs, reported that it had not answered itself, and advised its own removal.

## Cause

An origin listed its own copies over the network, like those of its peers.

## Fix

It reads them directly.

## Verification

The test fails without the fix. The case was not run on real processes.
