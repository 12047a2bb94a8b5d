# B205: One invalid request holds a bake until its deadline

- **Status:** fixed
- **Found by:** independent testing of 4c40007
- **Tests:** `TestOneFailureInASmallGroupDoesNotHoldABake` in `internal/bake`
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** none

## Symptom

Among requests without IDs, one client with an ID sent one invalid chat. The bake stalled, and rolled a healthy release back at its deadline.

## Cause

The fix of B161 assumed at least five samples in a test. Requests with and without IDs are tested separately, so the five answers can come from the other group.

## Fix

The wider threshold applies only to a test with at least five samples.

## Verification

The test fails without the fix. `rollouts/one_invalid_request_fails_bake` passes.
