# B142: A version commits although it fails in sites where no worker has tried it

- **Status:** fixed
- **Found by:** independent testing of a225160
- **Tests:** `TestVersionThatFailsInASiteWithoutASpareWorkerMovesNoClient`, `TestRollbackAndForcedStepWaitForTheSitesThatLoad`, `TestRollbackTrustsASiteThatServedItsVersionAfterMissingTheCommit`, `TestSiteThatRestartsTriesAVersionBeforeTheOthersSwap` and `TestSiteThatCannotBeSparedStallsWithAdvice` in `internal/control/leader`; `TestWorkerThatFirstLoadsAVersionAfterItsCommitRunsItsChecks` and `TestNewWorkerOfATriedSiteLoadsTheServingVersionsWithoutChecks` in `internal/worker`
- **Changelog:** No client moves until a worker in every site has loaded the version, and the workers of a site that was not tried run the release's checks before they serve it.
- **Upgrade step:** none
- **Cost:** With fewer idle workers than sites, a rollout takes two more reloads for each further turn. A rollback waits for the first worker of each site, if that is about to finish. A site whose workers are all restarting delays the first wave until one has started (B260).

## Symptom

On three sites of two workers with one spare worker, a version that started at only one site committed. The other sites unloaded the old version, the command exited 0, and
454 of 981 requests were refused.

## Cause

The fix of B100 waits only for sites in which a worker has failed or is loading. An untried site passes the gate by its files, and after the last wave every worker reloads.
Its workers then skip the release's checks. Rollbacks and forced steps do not wait for a site's first worker.

## Fix

The planner gives each untried site one worker first, and withholds the first wave until each has loaded the version (`planner/trial.go`). If the old version cannot spare
that many, workers of tried sites return to it, and the other sites follow. A fleet without a spare worker releases one at a time if requests can wait for two reloads, and otherwise stalls with that reason.

The other design keeps a site's remaining workers on the old version after the commit. It was rejected because their clients have moved, so those workers serve nothing either.

The workers of a site that the commit lists as untried run the checks (B218), until they have passed and are in `accepted-versions` in the data directory. The other sites run none, so an outdated
check stops neither an upgrade nor their new workers (B257).

Three cases take no turns, because turns would prolong failures. A rollback trusts the sites that were live at its version's commit or at the next one. A fleet that sheds load
waits only for the sites in which a worker is loading. `--urgent` waits for one worker. An untried site can then fail to load the version, which costs its capacity, but it serves nothing unchecked.

The first attempt let a stalled plan take back the worker that had just made room, four times a second. The preview worker of such a stall now comes from an untried site.

## Verification

The leader's tests and the worker's first test fail without the fix. They cover swaps and restarts, 0-90% utilization, client IDs and unstreamed requests.
`rollouts/untried_site_fails_after_commit` makes the version fail in each of three sites in turn on real processes: no client moves, and no request is refused.
