# B430: A new leader unregisters the ephemeral workers of a site whose list it lacks

- **Status:** fixed
- **Found by:** a review of the unregistration of dead workers
- **Tests:** `TestEphemeralWorkerIsAbsentOnlyFromAListThatTheLeaderHas` in `internal/control/leader`
- **Changelog:** none: no release unregistered dead workers.
- **Upgrade step:** none
- **Cost:** none

## Symptom

After an election, a site's renewals reached the leader, but nothing reached the site. After 10 s the leader took all of its ephemeral workers for dead,
so the site's total and the fleet's were too low for the gate. A join could likewise have replaced a running worker.

## Cause

A router sends only deltas, or no workers, until a response asks for the whole list. The leader read its missing list as an empty one, and its own probe of each worker failed on the same link.

## Fix

A router is evidence of a worker's absence only once this leader has a list of that router's workers.

## Verification

The test fails without the fix. The case was not run on real processes.
