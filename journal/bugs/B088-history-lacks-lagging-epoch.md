# B88: After a restore between waves, `rollout history` lacks an epoch

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestHistoryShowsBothEpochsOfARecoveryBetweenWaves` in `internal/cli`
- **Changelog:** `rollout history` shows the epoch that a recovery gave the clients who had not moved yet.
- **Upgrade step:** none
- **Cost:** none

## Symptom

Clients got an epoch that no line of the history named.

## Cause

A recovery between waves commits two epochs, and the lower one has no rollout. Only the recovered rollout's first wave records it.

## Fix

The history prints that wave's lagging epoch and version, with its share while it serves. `--json` and `rollout lookup` already had it.

## Verification

Without the fix the line is missing. There is no script.
