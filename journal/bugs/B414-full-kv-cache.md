# B414: A full KV cache makes queued requests fail

- **Status:** fixed
- **Found by:** independent testing of 4536d6f7
- **Tests:** `TestStalledEnginesCannotExhaustTheAttemptsOfARequest` and `TestCopyWaitsForTheEndOfItsBodysStalls` in `internal/router/dispatch`; `TestRequestThatKeepsItsQueuePositionWaitsForAFullKVCache` in `internal/worker/engine/health`
- **Changelog:** Requests that wait in engines whose KV caches are full no longer fail.
- **Upgrade step:** none
- **Cost:** A request that has failed twice, and then reaches an engine in the first 5 s of a hang, waits for the restart. A copy of a stall's suspect waits until the stall ends or is confirmed, where it got 503 after 30 s.

## Symptom

With unstreamed requests and long prompts, about 1 request in 350 got 503 `worker_failed`. A bare engine served them all.

## Cause

The probe waited behind a request that did not fit the cache, and unstreamed responses are silent, so the engine looked stalled. The worker returned the requests behind
the probe, and four such attempts exhausted a request's budget. Such stalls also make suspects, whose copies waited for at most 30 s.

## Fix

A stall alone fails no request. After two failed attempts the router sets `keeps_queue_position`, and the worker leaves that request in the engine's queue.
The wait for another copy has no timeout while only unconfirmed stalls count against the body.

A worker cannot tell a full cache from a hang. Never evicting while unstreamed requests are open would hold requests on every hung engine that has one.
Evictions that cost no attempt would move a request to the end of a queue without bound.

## Verification

Each test fails without its part of the fix. `reports/full_kv_cache_fails_queued_requests` passes, also with `--copies`.
