# B190: Origins of a reverted control group are ready without the versions that it lost

- **Status:** fixed
- **Found by:** independent testing of 7157d46
- **Tests:** `TestReplacingEachOriginKeepsAnUnregisteredVersion` in `internal/origin`
- **Changelog:** none: the fix of B189 covers it.
- **Upgrade step:** none
- **Cost:** none

## Symptom

Every control disk returned to a snapshot from before a push. Each origin then got a new disk before the override, passed `/readyz`, and no copy remained.

## Cause

Origins looked for unregistered copies only after a recovery.

## Fix

They always look for them, and are not ready before the first answers (B189).

## Verification

The test fails without the fix. `recovery/origins_of_reverted_group_lose_push` and its control pass.
