# B238: Behind HAProxy, a request waits three times `rollout_queue_timeout`

- **Status:** fixed
- **Found by:** a review of ecccb42
- **Tests:** `TestRequestWaitsForOneRolloutQueueTimeoutBehindHAProxy` in `test/loadbalancer`; `TestOnlyALongWaitBehindARetryingProxyHasAnotherStatus` in `internal/router`
- **Changelog:** The example HAProxy configuration no longer retries a request that has waited 10 s or more for a worker.
- **Upgrade step:** Add the three `Gulmora-` rules of `deploy/haproxy.cfg` to the backend of your copy.
- **Cost:** Such a request gets its 503, although a second wait might have found a slot. The client API has two more headers, for load balancers.

## Symptom

A request that found no slot while workers restarted got its 503 after 60 s, not the documented 20 s. The same retries applied to `first_token_timeout`.

## Cause

The configuration retries each 503 twice, and every router queued the request again.

## Fix

HAProxy retries by the status alone. It now announces that in a request header, and a router answers a late `no_capacity` or `worker_failed` with 504,
which HAProxy turns into the 503. An older router ignores the header. Retrying no 503 at all would have shown clients the `no_lease` of a router that
has just restarted, and each `router_overloaded`.

## Verification

Without the fix, the first test got its 503 after 60.1 s from real routers and HAProxy 2.6.
