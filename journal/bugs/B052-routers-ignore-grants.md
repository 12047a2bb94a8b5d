# B52: Routers ignore every grant after an interrupted recovery

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestRoutersThatSawAnInterruptedRecoveryMakeTheOldGroupAcceptAnOverride` in `internal/control/leader`
- **Changelog:** If routers have seen a recovery that never ended, `status` reports `control_state_lost` and the old group accepts an override.
- **Upgrade step:** none
- **Cost:** none

## Symptom

The overriding node crashed, and the other two formed the old group again. Every router answered `no_lease`, `status` showed them as live, and an override was refused.

## Cause

A router ignores all states below a recovery that it has seen, but reported only its last accepted state, which the old group continued.

## Fix

The router reports the index of the open recovery. It must not simply return to the old group: the recovery counts it as reported, and may end elsewhere with higher epochs. The fleet recovers by itself if the overriding node returns.

## Verification

Without the comparison the test fails. `recovery/routers_ignore_grants_after_interrupted_recovery` passes.
The control runs pass too.
