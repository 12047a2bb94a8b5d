# B570: Behind a TCP load balancer, idle connections bring requests to a stopping router

- **Status:** fixed
- **Found by:** `test/kubernetes/run`
- **Tests:** `TestShutdownClosesEachEarlierConnectionOnceItIsIdle` in `internal/router`
- **Changelog:** A stopping router closes its idle connections, so that clients behind a TCP load balancer get no `shutting_down`.
- **Upgrade step:** none
- **Cost:** On HTTP/1.1, a request that is sent at the instant of the close gets a connection error in place of a 503. A `withdrawal_delay` above the length of a stream, as in the chart, leaves only connections that were long idle.

## Symptom

During a rolling update behind a Service, 2 of 4,041 attempts got 503 `shutting_down`, although another router was ready.

## Cause

Only a response told a client not to reuse its connection. One that had no request during `withdrawal_delay` stayed open for the whole drain, and a TCP load balancer cannot move it.

## Fix

When the delay ends, the router closes each open connection as soon as it has no request, or sends GOAWAY. Serving one more request on each would avoid the race with the close,
but a long stream that began late would then be cut, which is worse than a refusal.

## Verification

The test fails without the fix for HTTP/1.1 and HTTP/2, with and without TLS.
