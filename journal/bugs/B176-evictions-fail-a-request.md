# B176: A rollout fails a request with a long prefill after four drains

- **Status:** fixed
- **Found by:** a lead from independent testing of 141606f, confirmed by a test
- **Tests:** `TestLongPrefillOutlastsTheDrainsOfSeveralWorkers` in `internal/router/dispatch`
- **Changelog:** A request no longer fails because several drains in a row have restarted it.
- **Upgrade step:** none
- **Cost:** none

## Symptom

A request without a token got `worker_failed` when its fourth worker began to drain, although no worker had failed.

## Cause

The router's own evictions counted toward the limit of four failed attempts.

## Fix

Evictions no longer exhaust that limit. Each needs a drain, so their number is bounded. A spilled request that the other site returns still counts as a failed attempt.

## Verification

The test fails without the fix.
