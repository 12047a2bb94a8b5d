# B500: A fast rise of the load outruns the return of a reference worker

- **Status:** open
- **Found by:** `scenarios/cutover/full-fleets.yaml`, case `waves-at-90`
- **Tests:** `TestLoadThatFitsTheFleetHasAllItsWorkersAtOnce` in `internal/control/swapcheck` (expected failure)
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** none
- **Known issue:** If the load of a fleet of 10-30 workers rises to about 90% within one engine start, a few requests can be refused until its reference engine's worker serves again.

## Symptom

The load of 12 workers rose from 0 to 90% in 25 s, and 22 of 14,528 requests were refused in the next 20 s, before the rollout. That run shared two cores with two other fleets. An earlier one refused 5.

## Cause

One worker had become a reference while the fleet was idle, so the others were 98% full. Outside a rollout, routers refuse new requests once one has waited for 190 ms.

## Fix

The worker now returns 22 s after the load begins, instead of about 60 s, but its engine must then start. The rest needs a reference that sleeps beside a serving engine.

Treating that start as a planned shortage, with the rollout's queue timeout, was built for the worker's site and removed. The other sites refused too, and a true overload looks the same
at that instant: its requests would wait for 20 s instead of being refused at once.

## Verification

The test counts the serving workers 10 s after the rise.
