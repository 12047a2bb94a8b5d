# B166: On Node 22 and 24, a stream that a withdrawn router's crash cuts ends as if it were complete

- **Status:** fixed
- **Found by:** independent testing of dbf114e
- **Tests:** `TestWithdrawnRouterEndsTheConnectionOfAFetchClientWithoutConnectionClose` in `internal/router`
- **Changelog:** The `fetch` of Node 22 and 24 reports a stream that is cut at a drained or stopping router.
- **Upgrade step:** none
- **Cost:** none

## Symptom

A router was drained or got SIGTERM, and was then killed. In 50 of 50 streams, the OpenAI SDK's loop ended normally after about 10 of 800 tokens.

## Cause

A withdrawn router sends `Connection: close`. After that header, undici 6 and 7 take the end of the connection for the end of a chunked body.

## Fix

A chunked response to such a client has `Keep-Alive: timeout=0` instead, after which undici does not reuse the connection either. The router
recognizes `fetch` by `Sec-Fetch-Mode` together with a `Connection` header. Omitting the header for every client was rejected: Go's and others ignore
`Keep-Alive`, so their next request would race with the close. A program that calls undici's `request` directly is not recognized.

## Verification

`api/node_sdk_ends_cut_stream_normally` passes on Node 24, also with `--drain`: all 10 clients get an error. The test fails without the fix.
