# B67: A canary or a pause takes workers that the old version needs

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestCanaryNeitherMovesMoreCohortsNorOverloadsTheOthers` and `TestPausedFailingReleaseReturnsItsWorkers` in `internal/control/leader`
- **Changelog:** A canary starts only if the other clients can spare its worker for the whole bake, and a paused release that fails to load returns its workers.
- **Upgrade step:** none
- **Cost:** A canary stalls on a fleet without a spare worker, including a fleet of one worker that holds one version.

## Symptom

A 1% canary on three workers at 80% made the old version refuse 217 requests. A paused, failing release took 11 of 12 workers.

## Cause

The forecast omitted the bake, so it released a worker that the old version needed. The limit of a pause omitted the failed workers.

## Fix

The forecast requires that the old version carries all other cohorts, and otherwise the rollout stalls with that reason. Failed workers count toward the limit
of a pause, all but one return if the version loads nowhere, and the reason has the error.

## Verification

The first test above fails on the code before the fix.
`rollouts/canary_overloads_old_version_during_bake` passes with 0 of 2,180 refused, and `rollouts/paused_failing_release_takes_most_workers` with 11 of 12 workers on the old version.
The controls of these scripts pass.
