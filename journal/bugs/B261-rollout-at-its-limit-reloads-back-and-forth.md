# B261: A rollout at the limit of its load reloads workers back and forth

- **Status:** fixed
- **Found by:** a review of ecccb42
- **Tests:** `TestRolloutAtTheLimitOfItsLoadLetsRestartingWorkersFinish` and `TestRolloutAtTheLimitOfItsLoadRarelyReloadsWorkers` in `internal/control/leader`
- **Changelog:** A rollout that stalls repeatedly on its load waits longer between its attempts.
- **Upgrade step:** none
- **Cost:** After such stalls, the rollout can continue up to 4 minutes, or one reload, after the load has fallen.

## Symptom

In the queueing model, three workers at 66-76% with starts of 20-30 s and no client IDs loaded up to 59 times in 10 minutes. On 55 workers, of which 8 were restarting, about 20 were
reassigned every 15 s. None of them finished a load, so they served nothing, and the rollout never ended.

## Cause

Near the limit, the noise of the load lets single plans fit. Each one preloaded workers, and the next stall returned them.

## Fix

Once stalls have returned all preloaded workers twice, and over 12 workers in total, only a plan with the preferred margin may start until the returned workers have served again.
That interval doubles up to 4 minutes (`leader/preloadbackoff.go`). Rollbacks and `--accept-shedding` do not wait. B244 removes the returns that single peaks caused.

A backoff from the second return was rejected: three workers find a dip of their load only in several attempts, and rollouts that had ended in 3-7 minutes took over 20.
Such a fleet therefore still reloads about 25 times before it backs off.

## Verification

The tests fail without the backoff. The 55 workers now finish, and no request is refused. The bug was not shown on real processes.
