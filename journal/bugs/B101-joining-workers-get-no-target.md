# B101: No rollout reaches a fleet of joining workers

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestRolloutReachesJoiningWorkersIfNoOtherIsLeft` in `internal/control/leader`
- **Changelog:** A rollout replaces a version that no longer starts, even if every worker has just joined.
- **Upgrade step:** none
- **Cost:** none

## Symptom

All workers were new and could not load the current version. Every rollout stalled with "0 of the fleet's 0 undrained slots".

## Cause

A worker joins once it has loaded a version, and the planner omits it until then.

## Fix

During a rollout, running workers join at once if the fleet has no other undrained slot.

## Verification

The first test above fails on the code before the fix.
`rollouts/joining_workers_never_get_target` passes.
Its control passes.
