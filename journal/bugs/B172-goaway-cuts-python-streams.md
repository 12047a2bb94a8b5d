# B172: A drain or SIGTERM cuts every open HTTP/2 stream of the Python SDK

- **Status:** fixed
- **Found by:** independent testing of dbf114e
- **Tests:** `TestHTTPXGetsNoGoAwayWhileItHasAnOpenStream` in `internal/router/http2server`
- **Changelog:** A drained or stopping router lets the HTTP/2 streams of Python's `httpx` finish.
- **Upgrade step:** none
- **Cost:** Such a client stays on its connection until its streams have ended, so once the router refuses, its new requests get 503 until then.

## Symptom

One more request to a withdrawn router ended all 10 open streams with `ConnectionTerminated`, and itself failed on three new connections.

## Cause

The router announced its withdrawal with GOAWAY before the response. `httpcore` ends every stream at any GOAWAY.

## Fix

For a request whose `User-Agent` names `httpx` or a Python SDK, and that has no proxy's headers, GOAWAY waits until the connection has no stream.
Other clients still get it at once. They need it to leave a busy connection before the router begins to refuse.

## Verification

`api/goaway_cuts_python_sdk_streams` passes, also with `--drain`. The test fails without the fix.
