# B317: A tie-break restarts the only reachable worker if the other's routers are drained

- **Status:** fixed
- **Found by:** independent testing of 18cc2bb
- **Tests:** `TestSwapChecksCountNoSlotsBehindDrainedRouters` in `internal/control/leader`
- **Changelog:** none: it completes the fix of B314.
- **Upgrade step:** none
- **Cost:** none

## Symptom

Two workers in two sites had loaded different parameters, and one site's only router was drained. The other site's engine restarted, and requests got 503 `no_capacity` until it had started.

## Cause

A drained router still reports its site's workers, and the swap checks counted their slots as serving.

## Fix

They count no slots in a site without a running, undrained router. That also corrects the spare capacity that an audit needs.

## Verification

The test fails without the fix. `B317_tie_break_ignores_drained_router` and its control pass.
