# B140: Beside an origin of 141606f, replacing the origins after a restore loses a push

- **Status:** fixed
- **Found by:** independent testing of e3690c9
- **Tests:** `TestEmptyOriginIsNotReadyWhileAnotherHidesItsCopies` and `TestOrphanWithoutAPositionIsReplicated` in `internal/origin`
- **Changelog:** After a recovery, an empty origin is not ready while an origin of an earlier release may have the only copy of an unregistered version.
- **Upgrade step:** In a fleet that has had an override or a restore, upgrade the origins before you replace one.
- **Cost:** none

## Symptom

An origin with a new disk passed `/readyz` without the version, and the replacement of the other origin deleted the last copy.

## Cause

The fix of B106 read an earlier release's refusal, a timeout and a copy without a position all as an absence.

## Fix

A refusal fails the readiness of an origin that started empty. It cannot fail every origin's, or a rolling upgrade would wait without end. An origin's last answer stands while it does not respond, and a complete copy without a position counts.

## Verification

Both tests failed without the fix. `recovery/old_origin_hides_unregistered_push` passes.
