# B782: In a rollback, workers that are starting take their site's whole preload

- **Status:** fixed
- **Found by:** [the run on 720 workers](../time-table-2.md)
- **Tests:** `TestRollbackSwapsAWorkerOfASiteWhoseShareIsStarting` in `internal/control/planner`
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** none

## Symptom

A site with 20 of 60 workers in an engine start returned its first token 11.1 s after the command, and the others after 7.0 s.

## Cause

Workers that do not serve are the cheapest to reassign, and a site gives up only its share. A rollout also requires a fast trial in each site, but a rollback does not.

## Fix

A rollback starts that trial in a site with such workers, if the old version's margin allows it. Starting it in every site
spent the only spare worker on a site that loads slowly, and a rollback of three workers took 61 s instead of under 20.
