# B412: Behind nginx, a stream that a crash cuts looks complete

- **Status:** fixed
- **Found by:** independent testing of 4536d6f7
- **Tests:** `TestOnlyACutStreamIsAnErrorBehindNginx` in `test/loadbalancer`
- **Changelog:** Behind nginx's defaults, a stream that a router's crash cuts is an error for its client.
- **Upgrade step:** none
- **Cost:** An HTTP/1.0 request over TLS with `Connection: close` gets a chunked stream, which RFC 9112 forbids. nginx with TLS to the routers and another `Connection` header still needs `proxy_http_version 1.1`.

## Symptom

After a router's SIGKILL, all ten streams through nginx ended normally.

## Cause

nginx speaks HTTP/1.0 by default, where the end of the connection ends a body, and the kernel closes a dead process's sockets normally.

## Fix

A stream without chunks has a linger time of 0 until its last byte is written, so any earlier close is a reset.

That is not enough with TLS: nginx 1.22 takes a reset there for a clean shutdown. It does decode chunks whatever version it has sent, and its default request has
`Connection: close`, which only HTTP/1.1 defines. Such a request gets chunks, but only over TLS, because handwritten HTTP/1.0 clients send that header too. Refusing HTTP/1.0 streams would have broken every such deployment.

## Verification

Without chunks the TLS case of the test fails, and without the reset the case that has no `Connection` header. `reports/nginx_ends_cut_stream_normally` passes.
