# B57: `node update` ignores its limits after a pause, in a repetition and during a bake

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestPauseOfWorkersLiftsNoLimit`, `TestRepetitionsOfAnUpdateWhoseProcessExitsStopOneWorker` and `TestUpdateWaitsForARolloutThatStalledAfterItsFirstWave` in `internal/provision/rolling`
- **Changelog:** `node update` keeps its limits when workers pause, stops no further worker when it is repeated with a bad binary, and waits for a stalled bake.
- **Upgrade step:** none
- **Cost:** By design, an update with a dead worker first waits for that worker's SSH timeout or engine load. If that worker's machine answers but it cannot start, the update needs `--max-failures 1`.

## Symptom

After a pause of 3 s, 6 of 6 workers restarted at once. With a binary that exits at once, each repetition stopped one more worker. Workers restarted
while a bake was stalled.

## Cause

One status without a worker marked it as broken, which lifted every limit and excused its failure. A worker that an earlier run had stopped was
excused in the same way. The state `stalled` was never a conflict.

## Fix

- Only a worker that the update has never seen healthy restarts outside the limits: at once if it reports a failure, and otherwise after 30 s.
- Until some worker serves with the goal, silent workers go first, and one that does not start counts as a failure. An unreachable machine stops nothing.
- An ephemeral worker leaves the registry at its stop, so `fleet/restarting/` remembers it for the next run.
- A stalled rollout that has an epoch is a conflict.

## Verification

Each test failed without the fix. `operator/node_update_restarts_all_after_pause`, `operator/repeated_node_update_stops_every_worker`,
`operator/node_update_restarts_during_stalled_bake` and their controls pass.
