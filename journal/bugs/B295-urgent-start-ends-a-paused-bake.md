# B295: `rollout start --urgent` ends a paused bake

- **Status:** fixed
- **Found by:** a review of fcc7758
- **Tests:** `TestUrgentStartDoesNotEndAPausedBake` in `internal/control/state`
- **Changelog:** `rollout start --urgent` is refused while the bake of that version is paused, as `rollout promote` is.
- **Upgrade step:** none
- **Cost:** none

## Symptom

A paused rollout became `active` without a `resume`. Its version was no longer compared with the previous one.

## Cause

Naming the current version raises the urgency of its rollout, and an urgent rollout has no bake. Only `promote` checked for a pause.

## Fix

From cluster version 5, `start` and `undo --to` of the current version are refused with `--urgent` while its bake is paused.

## Verification

The test fails without the fix. On real processes, the rollout became active before the fix, and now stays paused while the command exits 1. Without the flag it exits 0.
