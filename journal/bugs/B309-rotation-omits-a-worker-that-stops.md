# B309: `rotate-ca` does not name an ephemeral worker that stops during its wait

- **Status:** fixed
- **Found by:** independent testing of fcc7758
- **Tests:** `TestRotationNamesAnEphemeralWorkerThatStopsDuringItsWait` in `test/access`
- **Changelog:** `rotate-ca` also names the ephemeral workers that stop while it waits.
- **Upgrade step:** none
- **Cost:** none

## Symptom

A step waited for an ephemeral worker. The worker stopped, and the step succeeded without saying that it must join again.

## Cause

The step listed the stopped workers only before its wait, and the wait skips a worker that has left the registry.

## Fix

After the wait, it names those of the awaited workers that have left.

## Verification

The test fails without the fix.
