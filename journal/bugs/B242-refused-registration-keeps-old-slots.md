# B242: A refused registration keeps the backup's slots and address

- **Status:** fixed
- **Found by:** a review of ecccb42
- **Tests:** `TestOnlyAnAcceptedRegistrationKeepsTheSurvivingSlots` in `internal/control/leader`
- **Changelog:** none: it completes the fix of B160.
- **Upgrade step:** none
- **Cost:** none

## Symptom

During a restore, a join or a second process used a worker's name and was refused. The worker then kept the backup's 100 slots in place of the recorded 1,024.

## Cause

A recovery spares the entry of a node that has registered since. The leader counted every call, before it checked the caller.

## Fix

Only an accepted registration counts, and a request to leave does not.

## Verification

The test fails without the fix for a second process, a join and a request to leave. The bug was not shown on real processes.
