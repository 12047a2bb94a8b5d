# B282: Below cluster version 5, an empty origin takes a failed status call for a confirmation

- **Status:** fixed
- **Found by:** a review of a93535e
- **Tests:** `TestEmptyOriginTakesNoErrorForAConfirmation` in `internal/origin`
- **Changelog:** none: it completes the fix of B243.
- **Upgrade step:** none
- **Cost:** none

## Symptom

During an upgrade, an origin with a new disk was ready beside a silent peer while the group had no leader, so nothing had confirmed its registry.

## Cause

A leader of an earlier release refuses an origin's status call, and B243's fix allowed for that by accepting every error below cluster version 5.

## Fix

Only that refusal is accepted.

## Verification

The test fails without the fix. The case was not run on real processes.
