# B860: `quarantine clear` sends the hash of a regional request to every region

- **Status:** fixed
- **Found by:** independent testing of regions, before their release
- **Tests:** `TestQuarantineClearSendsNoFingerprintToAnotherRegion` in `test/access`
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** none

## Symptom

After `quarantine clear --all`, the routers of two sites outside the region had the fingerprint of a regional body in their memory and their logs.

## Cause

The command sent the same list to every router. It is the only path of a fingerprint that is no link between nodes, so `upstream.mayReceive` did not guard it.

## Fix

Routers list each record's region. The command sends a regional fingerprint only to the routers that listed it, and to the sites of that region.

## Verification

On real processes, only routers of the region now have the fingerprint.
