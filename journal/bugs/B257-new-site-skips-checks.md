# B257: A site that is added after a commit serves the version without its checks

- **Status:** fixed
- **Found by:** a review of ecccb42
- **Tests:** `TestSiteThatTheCommitDidNotIncludeIsUntried` and `TestRecoveryKeepsTheUntriedSites` in `internal/control/state`; `TestNewWorkerOfAnUntriedSiteRunsTheChecks` and `TestNewWorkerOfATriedSiteLoadsTheServingVersionsWithoutChecks` in `internal/worker`
- **Changelog:** The workers of a site that is added later run the current release's checks before they serve it.
- **Upgrade step:** none
- **Cost:** A check that has become outdated keeps a new site, and new workers of an untried site, out of service until a release corrects it. New workers of other sites run no checks, as before.

## Symptom

A worker of a new site, whose engine failed the release's check, became ready and served.

## Cause

Only a commit listed untried sites (B218), and a recovery cleared the list. A worker also accepted the current version at its first load, even in a listed site.
That exception dated from when all workers ran the checks after a commit.

## Fix

From cluster version 5, a site is listed when it gets workers and had no slots in the current epoch's gate. A recovery of the same version keeps the list, and the worker's exception is gone.
A site that is added after a recovery and before the next rollout is not listed, because a recovery records no gate, and every site that registers again would look new.

## Verification

The first three tests fail without the fix. On real processes, a new site's worker that is too slow for a check served before the fix, and now shows as failed with that check.
An equal worker that joins a tried site serves, and so does the new site at normal speed.
