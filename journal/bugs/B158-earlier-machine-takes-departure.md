# B158: After a restore, a replaced machine takes a stopped ephemeral worker's name

- **Status:** fixed
- **Found by:** a lead from the fix of B145, reproduced at dbf114e
- **Tests:** `TestRestoredDepartureAdmitsNoEarlierMachine` in `internal/control/leader`
- **Changelog:** none: it completes the fix of B13.
- **Upgrade step:** none
- **Cost:** 35 bytes of control state for each replaced or removed joined worker, for at most 16,384 (from the design).

## Symptom

An ephemeral worker replaced a crashed one, and stopped after a backup. After a restore, the crashed machine started, registered and renewed its certificate.
Its replacement was then refused. A removed machine could return in the same way, if its name had been used again.

## Cause

The fix of B145 admits any joined worker with the name and site of a departure that a recovery has inferred, because the worker's key may have changed in the lost log.

## Fix

At cluster version 5 the state keeps the keys of the workers that were replaced or removed, and such a departure admits none of them. The surviving state cannot know
a key that lost its name only in the lost log, or below cluster version 5, so the first of two such machines to start still gets the name.

Comparing the certificate's time of issue with the backup's was rejected, because it depends on the control nodes' clocks.

## Verification

The test's three cases failed without the fix. With real nodes, the earlier machine was registered before the fix, and the replacement after it, as without a restore.
