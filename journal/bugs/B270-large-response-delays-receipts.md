# B270: While a large response crosses a slow worker link, other requests restart and get 503

- **Status:** fixed
- **Found by:** independent testing of 7b112ea
- **Tests:** `TestNoReceiptIsOverdueWhileLargeResponsesArrive` in `internal/net/streamlink`
- **Changelog:** none: the fix of B206 caused it, and no release had it.
- **Upgrade step:** none
- **Cost:** While a worker keeps sending frames of 32 KiB or more, only its own timeout of 30-40 s detects that it receives nothing.

## Symptom

During a response of 50 MB on a worker's link of 16 Mbit/s, 12 of 12 short requests were restarted about 30 times each, and got `worker_failed`.

## Cause

Their receipts waited behind the response, so the router took them for undelivered. It is B224 in the other direction.

## Fix

Each piece of a large frame restarts the wait for receipts. A backlog of small events becomes a large frame too.

## Verification

The test fails without the fix. `B270_large_response_delays_receipts` and its control exit 0, and the test of B206 still passes.
