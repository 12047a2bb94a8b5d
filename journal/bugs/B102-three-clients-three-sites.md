# B102: Three failing clients at three sites do not fail a bake

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestFailingClientsOfThreeSitesFailABake` in `internal/bake`
- **Changelog:** Three clients suffice to roll back a version that always fails, wherever they are.
- **Upgrade step:** none
- **Cost:** none

## Symptom

The bake stayed at "suspected" until its deadline.

## Cause

A regression had to reach p < 0.00001 without any one site, and two clients give 0.0004.

## Fix

All samples must reach p < 0.00001, and those without any one site p < 0.001. One site, even with one more client, still cannot fail a bake.

## Verification

The first test above fails on the code before the fix.
`rollouts/three_failing_clients_never_fail_bake` passes.
Its control passes.
