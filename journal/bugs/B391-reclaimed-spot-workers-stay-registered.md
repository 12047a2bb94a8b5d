# B391: Reclaimed spot workers stay registered, and stall a rollback

- **Status:** fixed
- **Found by:** independent testing of 4536d6f7
- **Tests:** `TestDeadEphemeralWorkerCountsUntilItsReplacementIsReady` in `test/access`; `TestLeavingWorkerIsOutsideTheGateUntilItStartsAgain` in `internal/control/state`
- **Changelog:** An ephemeral worker leaves the gate when its shutdown begins. One that dies counts until another is ready, which may have its address.
- **Upgrade step:** none
- **Cost:** An ephemeral worker that is paused or cut off for over 10 s leaves the registry, and registers again when it runs. One of 4536d6f7 does so at its next certificate renewal, within 5 minutes.

## Symptom

Two of four workers were killed 30 s after SIGTERM, while they waited for unstreamed requests. They counted against the 70% for good, so `rollout undo --urgent` stalled although their capacity was replaced, and a join at one's address was refused.

## Cause

Only the worker itself could leave, and only after its last stream.

## Fix

The worker marks its entry as leaving, which the gate ignores. It cannot leave at once, because the routers would close its links.

That would not cover a machine that gets no signal. So the leader also logs the departure of an ephemeral worker that no running router of its site has reported for 10 s,
and that does not answer at its address. Without the second condition, a worker behind a wrong firewall rule would leave and return every 10 s, and hide its health problem.
A departure is no removal, so a wrong judgement costs only a new registration.

A dead worker that is in the gate now also waits for its replacement; see [kubernetes.md](../kubernetes.md).

## Verification

`reports/reclaimed_spot_workers` passes.
