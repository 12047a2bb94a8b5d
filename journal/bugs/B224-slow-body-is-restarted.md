# B224: A request that takes over 3 s to reach its worker always fails

- **Status:** fixed
- **Found by:** independent testing of the fix of B206
- **Tests:** `TestNoReceiptIsOverdueWhileALargeRequestArrives` in `internal/net/streamlink`
- **Changelog:** none: the fix of B206 caused it, and no release had it.
- **Upgrade step:** none
- **Cost:** none

## Symptom

A body of 8 MB on a worker's link of 16 Mbit/s got 503.

## Cause

A worker confirmed a request only once it had all of it, so the router restarted each attempt as undelivered.

## Fix

While a large frame arrives, each of the worker's heartbeats has a receipt without a stream, which restarts the router's timeout.

## Verification

`api/large_body_on_slow_worker_link` passes. The test fails without the fix.
