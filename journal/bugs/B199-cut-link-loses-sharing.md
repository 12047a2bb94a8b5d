# B199: A cut link during an origin's refill loses the sharing of files

- **Status:** fixed
- **Found by:** independent testing of 7157d46
- **Tests:** `TestEmptyOriginSharesFilesAfterACutLink` and `TestOriginFetchesFromAWorkerWhileAMoreUrgentVersionIsUnavailable` in `internal/model/relay`
- **Changelog:** none: it completes the fix of B63.
- **Upgrade step:** none
- **Cost:** none

## Symptom

After a cut of 25 s, an empty origin needed 100 MB for versions that had taken 80 MB, and three did not fit.

## Cause

Every 10 s without progress, it staged one more version, which could share no file with the incomplete ones.

## Fix

An origin stages a version out of order only if a source of it has been reachable for 2 s, in which a more urgent one would have resumed. Workers keep the old rule, because their sources are peers that wait in the same way.

## Verification

The first test fails without the fix; the second guards against waiting for good. `storage/interrupted_refill_loses_sharing` and its control pass.
