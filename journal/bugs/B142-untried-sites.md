# B142: A version commits although it fails in sites where no worker has tried it

- **Status:** open
- **Found by:** independent testing of a225160
- **Tests:** `TestVersionThatFailsInASiteWithoutASpareWorkerMovesNoClient` in `internal/control/leader` (expected failure)
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** none
- **Known issue:** With fewer spare workers than sites, a version that fails to load or fails its checks only in some sites can commit before any of their workers has tried it; those sites then serve nothing until `rollout undo`, or serve it unchecked.

## Symptom

On three sites of two workers with one spare worker, a version that started at only one site committed. The other sites unloaded the old version, the command exited 0, and
454 of 981 requests were refused.

## Cause

The fix of B100 waits only for sites in which a worker has failed or is loading. An untried site passes the gate by its files, and after the last wave every worker reloads.
Its workers then skip the release's checks. Rollbacks and forced steps do not wait for a site's first worker.

## Fix

Not tried. Either each site must load the version in turn before the first wave, which costs two reloads for each, or the old version must keep a site's other workers until one
has loaded the new one, with a way back if it fails.

## Verification

The test shows the commit. The script is `rollouts/untried_sites_commit_version_that_fails_there`, which showed it in 3 of 7 runs.
