# B60: `--accept-shedding` and `--urgent` livelock

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestSheddingReloadsEachWorkerOnce` in `internal/control/leader`
- **Changelog:** `--accept-shedding` and `--urgent` reload each worker once, also if streams cannot migrate.
- **Upgrade step:** none
- **Cost:** none

## Symptom

About 250 changes of the assignments in 70 s, and no reload.

## Cause

Assigning half of the workers made the next forecast fit, and that plan revoked their drains.

## Fix

A plan that may shed revokes no drain, unless the gate is blocked.

## Verification

The first test above fails on the code before the fix.
`rollouts/shedding_plan_oscillates_without_reloading` passes with one change of the assignments, also with `--urgent`.
Its control passes.
