# B31: A replacement lowers the capacity that the gate requires

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestReplacementCannotLowerItsSlotsLater` in `internal/control/state`; `TestGateCountsNoMoreSlotsThanAWorkerHas` in `internal/controlapi`
- **Changelog:** A replacement cannot register fewer slots than the dead worker had, and the gate counts no more slots than a worker runs with.
- **Upgrade step:** To lower a replacement's slots, run `gulmora node remove` and join again.
- **Cost:** One field in each worker's report.

## Symptom

A replacement joined with 48 slots and started with 1. Its site fell from 64 registered slots to 17, and the blocked rollout committed.

## Cause

Only the join was checked, and the worker's next registration changed the entry.

## Fix

At cluster version 5 the entry keeps the dead worker's slots as a minimum, unless the replacement is ephemeral and so may leave anyway.

That alone would be worse: a refused worker keeps running, and the gate counted its registered slots. A worker now reports its slots, and counts for the lower of the two numbers.
This also covers any worker whose changed registration has not applied yet.

## Verification

Without the fixes the registration succeeds, and 1 slot counts as 48. `operator/replacement_lowers_gate_capacity` and its control pass.
