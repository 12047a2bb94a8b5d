# B177: Content that serves again under another name still counts as rolled back

- **Status:** fixed
- **Found by:** a lead from independent testing of 141606f, confirmed by a test
- **Tests:** `TestContentThatServesAgainUnderAnotherNameIsNotRolledBack` in `internal/control/state`
- **Changelog:** Routers no longer treat a version as rolled back after its content was rolled out again under another name.
- **Upgrade step:** none
- **Cost:** none

## Symptom

The desired state listed the current version's digest as rolled back, so a drain restarted its silent requests after 5 s instead of 1 min.

## Cause

The list has digests, but a later commit was recognized by name.

## Fix

It compares digests. The list is derived for each receiver, so no logged entry changes its result.

## Verification

The test fails without the fix.
