# B16: Behind HAProxy, a router's crash ends HTTP/2 streams as if they were complete

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestRouterCrashIsAnErrorForAClientThatPrefersHTTP2BehindHAProxy` in `test/loadbalancer`
- **Changelog:** Behind deploy/haproxy.cfg, a stream that a router's crash cuts is an error for every client.
- **Upgrade step:** In a copy of deploy/haproxy.cfg, change `alpn h2,http/1.1` on the `bind` line to `alpn http/1.1`, and add `option disable-h2-upgrade` to the frontend.
- **Cost:** clients of that load balancer use HTTP/1.1, with a connection for each open stream. Routers still serve HTTP/2.

## Symptom
After a router's SIGKILL, HTTP/2 streams through HAProxy 2.6.12 ended normally. The OpenAI SDK returned the partial text without an exception.

## Cause
That HAProxy answers a cut chunked body with an empty DATA frame that has END_STREAM, and not with RST_STREAM. The shipped file offered `h2`.

## Fix
The frontend offers only HTTP/1.1, where a missing last chunk is an error. That covers every way in which a router can abort a response.
Attempts to keep HTTP/2 failed, with a scripted server: curl still exited 0 after a TCP reset, a cut inside a chunk and an announced trailer, and with
`option nolinger`, `httpclose`, `http-server-close`, `abortonclose` and `timeout client-fin`. No later HAProxy could be tested, so none gets `h2`.

## Verification
With the earlier file, the test reads the stream to its end without an error. `api/haproxy_ends_cut_stream_normally` and its control exit 0.
`TestClientThatStopsReadingDelaysNoOtherBehindHAProxy` needs HTTP/2's small windows, so it now enables `h2` in its own copy.
