# B145: After `rotate-ca`, a restore locks a stopped ephemeral worker out

- **Status:** fixed
- **Found by:** independent testing of e3690c9
- **Tests:** `TestRestoredDepartureAdmitsTheWorkersNewKeyUntilItIsRemoved` in `internal/control/leader`
- **Changelog:** none; no release had this bug.
- **Upgrade step:** none
- **Cost:** none

## Symptom

The worker logged "was removed" at its next start, if the backup was from before the rotation.

## Cause

Since the fix of B41 a worker's key can change. A recovery recorded the departure with the key in the backup.

## Fix

A departure that a recovery infers has no key. It admits a joined worker with that name and site, until one returns or the name is removed.
A new join under the name ends it too. B158 keeps an earlier machine from taking it.

## Verification

The test failed without the fix. `operator/restore_locks_out_rotated_ephemeral_worker` and its control pass.
