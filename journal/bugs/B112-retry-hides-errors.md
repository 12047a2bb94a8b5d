# B112: A retry hides engine errors from the bake

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestRetriesDoNotHideErrors` in `internal/bake`
- **Changelog:** An engine error counts in a bake even if its retry succeeds.
- **Upgrade step:** none
- **Cost:** none

## Symptom

A release whose engines failed 18% of the attempts passed, with 2.5-5.1% reported.

## Cause

A bucket kept only its latest outcome, which the retry overwrote.

## Fix

Each bucket keeps the share of each outcome among its last 16 or so attempts, for both versions. See B96.

## Verification

The first test above fails on the code before the fix.
`rollouts/retry_hides_engine_errors_from_bake` passes: the release is rolled back.
Its control passes.
