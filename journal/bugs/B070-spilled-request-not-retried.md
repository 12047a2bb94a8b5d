# B70: A spilled request is not retried after its worker's loss or its engine's error

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestSpilledRequestGetsTheRetryThatItsPeerHasNoSlotFor` in `internal/router/dispatch`
- **Changelog:** A request that fails in another site, which has no second free slot, is retried elsewhere.
- **Upgrade step:** none
- **Cost:** one optional field between routers. A router of an earlier release does not set it.

## Symptom
Spilled requests got 503 at once after a worker's SIGKILL, or their engine's 500, although other sites had free slots.

## Cause
The serving router reported a lost attempt as a plain refusal, whose time counts against the 750 ms of a new request. The ingress router assumed that
an engine's error from a peer had been tried on a second engine.

## Fix
The serving router sets `End.needs_retry` if it had no slot for the retry. The ingress router then treats the failure like one of its own workers.
That also covers an eviction, and a lease that lapses between two attempts.

## Verification
Without the fix, no second attempt starts in the test. `requests/spilled_request_not_restarted_after_worker_loss`, `requests/spilled_engine_error_not_retried` and their controls exit 0.
