# B308: `update-node` fails after 30 minutes for a drained router

- **Status:** fixed
- **Found by:** independent testing of fcc7758
- **Tests:** `TestWaitForADrainedRouterEndsOnceItRuns` in `test/access`
- **Changelog:** `node wait` and `update-node` return once a drained router, or one of a drained site, runs and has the registry.
- **Upgrade step:** none
- **Cost:** For a drained router, success no longer means that it serves.

## Symptom

`deploy/update-node` for a drained router kept waiting although the router ran, so an operator could not drain, update and undrain in one script.

## Cause

`node wait` needed `/readyz`, which a drained router fails until the drain ends.

## Fix

It also accepts a router that the leader's registry has as drained, once that router reports that it has received the registry.

## Verification

The test fails without the fix, and checks that a stopped router is still not accepted. It calls `node wait`, not the script.
