# B139: The new checks of a push refuse the repair of a registered version

- **Status:** fixed
- **Found by:** independent testing of e3690c9
- **Tests:** `TestDefectiveVersionThatTheFleetHasCanBePushedAgain` in `internal/origin`
- **Changelog:** A push can repair or register again a version that an earlier release accepted, and warns about its defects.
- **Upgrade step:** none
- **Cost:** none

## Symptom

A version of 141606f with a defect that is now refused lost its copy. The repeated push was refused, and an edit would have changed the digest.

## Cause

The fixes of B21, B23 and B25 ran their checks before the digest was known.

## Fix

If the name is registered, or an origin has an unregistered complete copy of that size, the push hashes the files. It goes on with a warning only if the digest is the same.

## Verification

The test failed without the fix. `storage/repair_push_refused_after_upgrade` (also `--duplicate`) passes.
