# B460: An upgrade from 4536d6f7 lifts vLLM's bans of swaps

- **Status:** fixed
- **Found by:** independent testing of 3c2789bf
- **Tests:** `TestReferenceOnVLLM` in `internal/worker/engine/openai`
- **Changelog:** none: no release had it.
- **Upgrade step:** none
- **Cost:** A false ban of 4536d6f7 remains too, until the engine's build, command or environment changes.

## Symptom

4536d6f7 banned the swaps of two vLLM workers that keep a stale copy of one weight in a closure. After the upgrade, the warning was gone.
Both swapped to a release that changed the weights by 0.3%, and no ban followed.

## Cause

The plugin appended its fingerprint's method to the platform, so no stored ban matched the new scope. The comparison did not repeat the ban ([B461](B461-small-release-hides-stale-state.md)).

## Fix

The platform has its earlier format. The reference table takes no digest from 4536d6f7, so the two methods are never compared.

## Verification

The test fails with the longer platform. The same disks were upgraded on real vLLM with and without the fix. With it, the warning stays, and no worker swaps.
