# B106: Replacing the origins after a restore loses a confirmed push

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestOriginsReplicateVersionThatARecoveryUnregistered` in `internal/origin`
- **Changelog:** Origins replicate the versions whose registration a recovery lost, and `/readyz` waits for them.
- **Upgrade step:** none
- **Cost:** One small call for each pair of origins every 2 s (by design).

## Symptom

A version was pushed after the backup. After the restore each origin got a new disk and passed `/readyz`, and no copy remained.

## Cause

Origins fetched, and waited for, only registered versions.

## Fix

In a fleet that has recovered, each origin asks the others for their copies every 2 s. It fetches an unregistered one whose last push precedes the recovery and follows every tombstone.
The asking origin decides that: a first attempt let the holder decide, and missed the copy if the holder had not seen the recovery yet. An unreachable origin is not waited for, or
one dead origin would keep all others from being ready. B189 and B190 removed the condition of a recovery, and B221 added a wait.

## Verification

The test failed without the fix. `recovery/origin_replacement_loses_unregistered_push` and its control pass.
