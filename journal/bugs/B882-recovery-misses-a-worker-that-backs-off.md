# B882: A recovery misses an unregistered worker that backs off

- **Status:** fixed
- **Found by:** independent testing of f707780e
- **Tests:** `TestOnlyAWorkerWithoutAnEpochRecordBacksOff` in `internal/worker`, and `TestRecoveryWaitsForThePollOfAnUnregisteredWorker` in `internal/control/leader`
- **Changelog:** none, because no release has the bug
- **Upgrade step:** none
- **Cost:** A fleet that restarts beside overloaded control nodes polls them up to three times as often.

## Symptom

A worker joined after the backup, and the fleet moved to v2. The control nodes stopped answering. The worker restarted, the only router lost its disk, and the other worker returned to an old one.
A restore ended after 10 s, and served v1 under a higher epoch.

## Cause

A worker that has never heard from a slow or silent control group polls it only about every 30 s. The leader's call ends that wait, but the leader calls only registered nodes, and collects the others' records for 10 s.

## Fix

A worker with an epoch record polls at the fixed rate again. Its registrations still back off, and so do the polls of a new fleet, which has nothing to recover.

The restart of [6,307 nodes](../six-thousand-workers.md) predates the fix. Its control nodes were ready after 4 s, when the back-off had barely begun. A restart on starved control nodes was not measured.

The alternative was a leader that collects for 50 s if no router or worker has kept running. That prolongs every such outage by 40 s, and a running node may have missed the last epoch.

## Verification

The worker's test fails without the fix. The leader's test shows that a poll 8 s into the recovery decides its version.
