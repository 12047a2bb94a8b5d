# B46: A rollback commits a version that loads nowhere

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestRollbackToAVersionThatLoadsNowhereStallsUntilItLoads` in `internal/control/leader`
- **Changelog:** A rollback moves no client until a worker has loaded its version, and otherwise stalls with the error.
- **Upgrade step:** none
- **Cost:** A rollback of a fleet of 6-8 workers without a spare one takes up to one more swap: 4-9 s more in `TestMeasureCutovers` (seed 100), mostly with a shorter delay. The fleets of 60 workers are about as fast, except 3-6 s more with streams of equal length at 80%.

## Symptom

On a fleet without a spare worker, `rollout undo` exited 0, every worker unloaded the working version, and 995 of 1,026 requests failed.

## Cause

The planner let a rollback's wave commit without a ready worker, in order to free one.

## Fix

No wave commits without a ready worker. A rollback releases one early instead, may use the whole queue for that, and does not wait for a worker that
restarts while others swap. `--urgent` still moves clients at once to a version that has served, as documented, unless a worker has failed to load it.

The first version revoked that release whenever its drain outlasted two swaps, and started it again. A rollback now keeps it while the queue is short
(`TestRollbackKeepsItsEarlyReleaseThroughALongDrain`, which failed for 4 of 8 seeds).

A load whose forecast ended exactly at a plan's instant was taken for absent, which aborted it again and again in the model. Its time left is now above 0.

## Verification

The first test above fails on the code before the fix.
`rollouts/rollback_commits_version_that_loads_nowhere` passes: the rollback stalls, and no request fails.
Its control passes.
