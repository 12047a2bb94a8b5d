# B54: A failed check with a long pattern stops a site

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestReportOfAFailedCheckIsShort` in `internal/worker`
- **Changelog:** A failed release check with a long pattern or name no longer makes a site's lease lapse.
- **Upgrade step:** none
- **Cost:** none

## Symptom

With a `forbid` of 75 KB, 60 workers' errors made the lease renewal exceed 4 MiB, and the site refused requests until the rollout was aborted.

## Cause

The error quoted the whole pattern, and the worker reported errors of any length.

## Fix

A check's error quotes 120 characters of its name and pattern, so the answer stays visible. Every error in a worker's report is cut to 2 KiB.

## Verification

Without the fix the test's errors had over 75,000 bytes. `dependencies/long_check_error_lapses_leases` and its control pass.
