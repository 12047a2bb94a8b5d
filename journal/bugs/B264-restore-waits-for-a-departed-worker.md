# B264: A restore waits for an ephemeral worker that has left since the backup

- **Status:** fixed
- **Found by:** a lead from independent testing of ecccb42, reproduced in virtual time
- **Tests:** `TestRecoveryDoesNotWaitForAWorkerThatHasDepartedSinceTheBackup` in `internal/control/leader`
- **Changelog:** A restore no longer waits for an ephemeral worker that the routers know to have left.
- **Upgrade step:** none
- **Cost:** none

## Symptom

After a router's restart, a restore waited for the record of a worker that had stopped cleanly after the backup. No site served until the operator drained it.

## Cause

The departures in the routers' registry apply only at the end of the recovery, and until then the worker counted as registered.

## Fix

The recovery does not wait for a worker that this registry lacks. One that runs still reports within the 10 s that unregistered workers have.

## Verification

The test fails without the fix.
