# B266: An empty origin is ready while its peer verifies the only copy of an unregistered version

- **Status:** fixed
- **Found by:** a review of ecccb42
- **Tests:** `TestEmptyOriginWaitsForAnUnregisteredVersionThatItsPeerIsVerifying` in `internal/origin`
- **Changelog:** An origin with a new disk also waits for an unregistered version that a restarted origin is still verifying.
- **Upgrade step:** none
- **Cost:** none

## Symptom

The control group had lost a registration. One origin got a new disk while the other, after a restart, was hashing or fsyncing that version. The first passed `/readyz` without it, so replacing the other would have lost a confirmed push.

## Cause

A copy counted only if it was complete, or had blocks to hash after a recovery. That left out the fsync after the last block, and a reverted group before its override.

## Fix

A copy that lacks only its fsync counts as one that is being hashed, and an origin that started empty counts both in any history.
A copy with a missing block still does not count: it cannot be told from an interrupted push, which the origins would then keep from expiring.

## Verification

Both cases of the test fail without the fix. The bug was not shown on real processes.
