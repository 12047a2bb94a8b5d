# B22: A bake rolls a fix back to a version that fails every request

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestAFixPassesAlthoughItsPredecessorFailedQuickly` and `TestAFailedAttemptLeavesNoLatency` in `internal/bake`
- **Changelog:** A bake no longer counts the speed of the old version's failures against its fix.
- **Upgrade step:** none
- **Cost:** The latency of a fix for a version that fails most requests is not judged.

## Symptom

A healthy version was rolled back for "median 1811 ms, against 2 ms", with 0% of errors against 100%.

## Cause

A sweep stored the age of an open attempt as a latency, which stayed when the attempt failed. Any latency counted as a baseline.

## Fix

A failure restores the bucket's earlier latency. The leader takes a baseline only from buckets with a complete answer, which also covers older routers,
and none from a version that fails most requests, because those that it answers are not typical.

## Verification

Without the fix, the first test rolled the fix back in its six cases with 90% of failures, and the second kept 1,000 ms.
`rollouts/bake_rolls_fix_back_to_failing_version` passes.
Its control passes.
