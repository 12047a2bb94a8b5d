# B218: A slow check makes a swapping fleet refuse requests

- **Status:** fixed
- **Found by:** independent testing of 4c40007
- **Tests:** `TestWorkerOfATriedSiteLoadsTheCommittedVersionWithoutChecks`, `TestCommitEndsTheChecksInATriedSite` and `TestCommitDoesNotDiscardAWrongAnswerBesideARunningCheck` in `internal/worker`; `TestOnlySitesThatWereNotTriedRunChecksAfterTheCommit` and `TestSlowChecksAreNotTakenForSlowSwaps` in `internal/control/leader`
- **Changelog:** none: it completes the fix of B142.
- **Upgrade step:** none
- **Cost:** The desired state lists the untried sites, from cluster version 5.

## Symptom

With a check of 32 s and swaps of 1 s, one site refused about 450 requests in a plain rollout, and three sites stalled.

## Cause

The first fix of B142 made every worker run the checks at its first load. After the commit they lengthened every reload that clients waited for, and no forecast included them.

## Fix

A first wave's commit lists the sites in which no worker has loaded the version, and only their workers run the checks afterward. An ordinary rollout has none, unless a site was down.

Three sites still stalled after that, because the leader took the trials' checks for slow swaps. Workers now report that they are checking, and neither their forecasts nor the leader's include
that time. The commit ends the checks that are running in a tried site, unless one has already had a wrong answer.

Skipping the checks after every swap was simpler, but would have let an untried site serve a version unchecked after `--urgent`.

## Verification

The tests fail without their parts of the fix. `rollouts/slow_check_refuses_requests_after_swap` passes, also with `--three-sites`.
