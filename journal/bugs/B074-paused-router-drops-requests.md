# B74: A paused router closes connections that hold complete requests

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestPauseOfTheRouterDoesNotCountAgainstASocketsTimeouts` in `internal/router/clientapi`
- **Changelog:** A router answers the requests that arrived while it was paused.
- **Upgrade step:** none
- **Cost:** by design: one clock reading and an uncontended lock for each read deadline, of which a request has about four.

## Symptom
After a pause of 12 s, a router closed up to 20 of 20 connections without a response, although their requests were complete.

## Cause
The 10 s limit on headers counted the router's own pause, and Go reports an expired deadline before it looks for input.

## Fix
A client's socket measures its read and write timeouts with the clock that stops while the router does not run. That covers the TLS handshake, headers, bodies,
idle HTTP/1.1 connections and blocked writes. HTTP/2's timers for a body and for flow control use it too. Its idle timer does not, because GOAWAY lets a client retry.

## Verification
The test needs the socket's clock, so it does not compile without the fix. `requests/paused_router_drops_complete_request` and its control exit 0.
