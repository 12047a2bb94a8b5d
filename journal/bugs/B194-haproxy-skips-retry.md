# B194: `deploy/haproxy.cfg` does not retry a request whose body arrives after its headers

- **Status:** fixed
- **Found by:** independent testing of dbf114e
- **Tests:** `TestRequestWithALateBodyIsRetriedAfterARouterCrashBehindHAProxy` in `test/loadbalancer`
- **Changelog:** The example HAProxy configuration also retries a small request whose body arrives late.
- **Upgrade step:** Add `http-request wait-for-body time 2m` to the frontend of your copy of `deploy/haproxy.cfg`.
- **Cost:** A router sees a request only once HAProxy has its body, or its first 64 KiB.

## Symptom

With bodies 250 ms behind their headers, the waiting requests of a router that was killed got 502.

## Cause

HAProxy forwarded the headers at once, and keeps no copy of a request that is incomplete then.

## Fix

The frontend waits for the body. `option http-buffer-request` does that too, but within the 10 s for headers, whereas routers allow a body 2 min.

## Verification

`api/haproxy_skips_retry_of_late_body` passes. Without the fix, two of the test's four requests get 502.
