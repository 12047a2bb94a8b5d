# B276: A site that is added later serves the previous version without its checks

- **Status:** fixed
- **Found by:** independent testing of 4864735
- **Tests:** `TestUntriedSiteChecksThePreviousVersionOnlyOnAWorkerWithoutAnAcceptedVersion` in `internal/worker`
- **Changelog:** none: it completes the fix of B257.
- **Upgrade step:** none
- **Cost:** A worker writes one empty file for each version that it loads.

## Symptom

A new site whose engine failed the check of both versions served the previous one, during a canary and after an undo.

## Cause

The list of untried sites applied only to the current version. The unchecked load of the previous one then made the site count as tried for the rollback.

## Fix

In an untried site, the previous version needs its checks too, unless the worker has already loaded that version or the current one. Checking it on every worker
of such a site was rejected, because an outdated or slow check would then hold the rollback of an `--urgent` rollout.

## Verification

The test fails without the fix. Both cases that showed the bug pass on real processes.
