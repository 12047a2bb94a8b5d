# B117: `rotate-ca finish` succeeds without a rotation

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestFinishSucceedsOnlyAsTheEndOfARotation` in `internal/provision`
- **Changelog:** `rotate-ca finish` fails unless it ends a rotation.
- **Upgrade step:** none
- **Cost:** none

## Symptom

The command printed its usual success message, although the old authority was still the signer.

## Cause

"No rotation" and "finished" are the same files, and every step could be repeated.

## Fix

`finish` is refused in that state. It now renews the certificates first and deletes the old authority last, so an interrupted run can still be
repeated.

## Verification

Without the fix the test got no error.
