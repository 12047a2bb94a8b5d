# B85: Each scrub restarts `incomplete_push_timeout`

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestScrubsDoNotPostponeExpiryOfInterruptedPush` in `internal/origin`
- **Changelog:** An interrupted push expires on time, whatever `scrub_interval` is.
- **Upgrade step:** none
- **Cost:** none

## Symptom

With scrubs more frequent than the timeout, an interrupted push never expired.

## Cause

The collector treated a new generation of the version's block table as activity, and a scrub raises it.

## Fix

The collector compares the verified bytes.

## Verification

The test failed without the fix. `storage/scrub_restarts_incomplete_push_timeout` and its control pass.
