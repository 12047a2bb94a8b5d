# B260: A site's trial waits for a restarting worker although the others swap

- **Status:** fixed
- **Found by:** a run of `scenarios/main-job.yaml` at 055b3cb
- **Tests:** `TestRestartingWorkerDoesNotDelayTheTrialOfItsSite` in `internal/control/leader`
- **Changelog:** none: it completes the fix of B142.
- **Upgrade step:** none
- **Cost:** A site with a restarting worker may need a turn of its own. With 30 s restarts and a quarter of the fleet restarting, those turns can take longer than the wait did.

## Symptom

The release with worker restarts took 430 s, and 254 s before the fix of B142.

## Cause

The planner prefers to reassign a worker that is not ready, because that costs no capacity. A restarting worker thus became its site's trial, and the first wave waited 180 s for it.
Turns also counted such a worker as room for the next site.

## Fix

A trial counts only if it ends within twice the reload of the site's fastest untried worker. Otherwise that worker tries too. Turns neither count nor return a restarting worker.
A site that has only restarting workers was still awaited, until the [reference table](../reference-table.md) exempted it.

## Verification

The test fails without the fix, with 177-182 s in each of its six fleets. On real processes, the main job's release with faults, at a quarter of its slots and requests,
committed 17 s after the confirmation. It took 333 s, of which 67 s were lost because a restart hit the confirming worker.
