# B96: A bake's verdict depends on the order of each client's requests

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestVerdictDoesNotDependOnTheOrderOfAClientsRequests` in `internal/bake`
- **Changelog:** A bake compares each client's share of failed requests, so the order of a session's requests no longer decides it.
- **Upgrade step:** none
- **Cost:** During a bake, a renewal has one more byte for each bucket and each kind of failure that has occurred (from the format).

## Symptom

A release that rejected 78% of the requests, against 25%, passed. A healthy one was rolled back if sessions ended with a rejection.

## Cause

The new version reported each bucket's last outcome, and the old one the outcome before it.

## Fix

Each bucket keeps the share of each outcome among its last 16 or so attempts, for both versions. The old version omits the last attempt only
if the bucket skipped a request meanwhile, which is when that attempt is biased toward long answers. For an older router the leader uses the last outcome.

## Verification

The first test above fails on the code before the fix.
`rollouts/bake_verdict_depends_on_request_order` passes, also with `--bad-release` (78.5% against 24.9%).
Its control passes.
