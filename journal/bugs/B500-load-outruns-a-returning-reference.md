# B500: A fast rise of the load outruns the return of a reference worker

- **Status:** partly fixed
- **Found by:** `scenarios/cutover/full-fleets.yaml`, case `waves-at-90`
- **Tests:** `TestReturnOfAReferenceWorkerToService` in `internal/worker`; `TestReferenceReturnsAheadOfARisingLoad` and the expected failure `TestLoadThatFitsTheFleetHasAllItsWorkersAtOnce` in `internal/control/swapcheck`
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** none
- **Known issue:** If the load of a fleet of 10-30 workers that cannot sleep rises to about 90% within one engine start, a few requests can be refused until its reference engine's worker serves again.

## Symptom

The load of 12 workers rose from 0 to 90% in 25 s, and 22 of 14,528 requests were refused in the next 20 s, before the rollout. That run shared two cores with two other fleets. An earlier one refused 5.

## Cause

One worker had become a reference while the fleet was idle, so the others were 98% full. Outside a rollout, routers refuse new requests once one has waited for 190 ms.

## Fix

The worker is now dismissed about 15 s after the load begins, instead of about 60 s. An engine that can sleep has waited as the [standby](../reference-standby.md), and serves 4 s later. Any other must start,
so that fleet chooses between a reference and its last 8% of slots.

Treating that start as a planned shortage, with the rollout's queue timeout, was built for the worker's site and removed. The other sites refused too, and a true overload looks the same
at that instant: its requests would wait for 20 s instead of being refused at once.

## Verification

The test counts the serving workers 10 s after the rise.
