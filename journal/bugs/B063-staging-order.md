# B63: An empty node stages its versions in any order

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestEmptyOriginSharesFilesAgain`, `TestMostUrgentVersionGetsItsSpaceFirst` and `TestUnavailableVersionDoesNotBlockLessUrgentOnes` in `internal/model/relay`
- **Changelog:** An empty origin refills within the space that it used before, and an empty worker gives its space to the current version first.
- **Upgrade step:** none
- **Cost:** A version waits up to 10 s, not 3 s, behind a more urgent one that cannot be fetched (by design).

## Symptom

An origin with a new disk exceeded its quota. An empty worker sometimes stored the previous and the target version, and never the current one.

## Cause

Each version was staged as soon as its manifest arrived, and files are shared only with a complete version.

## Fix

A version is staged once the more urgent ones are complete, or have not progressed for 10 s. Its download was paused until then anyway. Concurrent pushes of similar versions still do not share files, and fail with an explicit error if they do not fit.

## Verification

The first two tests failed without the fix; the third guards the timeout. `storage/empty_origin_loses_sharing`, `storage/empty_worker_skips_current_version` and their controls pass.
