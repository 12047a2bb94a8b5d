# B198: A worker that reaches only an empty origin stalls its site's transfer

- **Status:** fixed
- **Found by:** independent testing of 7157d46
- **Tests:** `TestOwnerThatReachesOnlyAnEmptyOriginIsReplaced` in `internal/model/relay`
- **Changelog:** none: it completes the fix of B59.
- **Upgrade step:** none
- **Cost:** none

## Symptom

One worker and an empty origin could not reach the origin that had the version. All eight workers of the site stayed at 0 bytes.

## Cause

B59's fix counted a connection to any site with an origin as progress within reach.

## Fix

A stalled owner keeps its role only while such a source has more blocks than it has.

## Verification

The test fails without the fix. `storage/site_stalls_when_owner_reaches_only_empty_origin` and its control pass.
