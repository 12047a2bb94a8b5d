# B277: A drain of the current version's only worker during a bake refuses every request

- **Status:** fixed
- **Found by:** independent testing of 4864735
- **Tests:** `TestDrainOfTheCurrentVersionsLastWorkerInABakeNeedsConfirmation` in `internal/control/leader`
- **Changelog:** none: it completes the fix of B256.
- **Upgrade step:** none
- **Cost:** none

## Symptom

Without client IDs, all clients had moved to one worker, and the other kept the previous version for the bake. A drain of the first exited 0, and 121-154 requests were refused.

## Cause

The check for each version ran only while cohorts were divided. Otherwise a ready worker of the previous version counted, although that admits no request.

## Fix

The check always runs for the current version.

## Verification

The test fails without the fix. On real processes, the drain is now refused, and no request is.
