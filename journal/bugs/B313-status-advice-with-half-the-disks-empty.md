# B313: `status` blames the network when exactly half of the control disks are empty

- **Status:** fixed
- **Found by:** independent testing of d380d19
- **Tests:** `TestRecoveryIsAdvisedIfMostControlNodesHaveNoLog` in `internal/health/overview`
- **Changelog:** none: it completes the fix of B291.
- **Upgrade step:** none
- **Cost:** none

## Symptom

With one of two, or two of four, control nodes on empty disks, no leader was elected, and `status` advised against the override that the group needs.

## Cause

B291's fix needed a majority of empty disks. The other half is no majority either.

## Fix

Half suffices if another node lists the empty ones as voters. New nodes that have never voted do not count, since the voters need none of them.

## Verification

The test's new case fails without the fix. The tester's script passes with two and with four nodes, and so does its control.
