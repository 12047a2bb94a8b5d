# B289: After `rotate-ca`, a restore locks out an ephemeral worker that was stopped at the backup

- **Status:** fixed
- **Found by:** reading, in independent testing of ecccb42; reproduced on real processes
- **Tests:** `TestWorkerThatWasStoppedAtTheBackupReturnsWithItsNewKey` in `internal/control/leader`
- **Changelog:** none; no release had this bug.
- **Upgrade step:** none
- **Cost:** A recovery that has lost a change of the registry stores one more departure for each stopped ephemeral worker.

## Symptom

An ephemeral worker was stopped during a backup, ran through a rotation of the authority, and stopped again. After a restore of that backup it logged "was removed".

## Cause

The backup had its departure with the earlier key. B145 admitted a new key only for the workers that the backup had as registered.

## Fix

If the routers have a newer registry than the surviving state, each stopped worker also gets a departure without a key, as in B145. It keeps the drain, admits no replaced or removed machine (B158), and ends with `node remove`.

A backup from below cluster version 5 has only the keys of stopped workers, and cannot tell their names from removed ones. Such a worker needs a new join, as its log says.

## Verification

The test fails without the fix. With real processes the worker was refused before the fix, and returned after it. The run without the trigger passes on the earlier build.
