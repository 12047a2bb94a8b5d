# B72: A shutdown, or HTTP/2's timer, cuts a response that the client is reading

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestSteadyReaderGetsALargeResponseThroughAShutdown` and `TestUsageRecordOfACutResponseHasTheCause` in `internal/router`
- **Changelog:** A client that keeps reading gets all of a large response, also over HTTP/2 and during a router's shutdown, and a cut response is not recorded as `ok`.
- **Upgrade step:** none
- **Cost:** a router's shutdown can take all of `shutdown_timeout` for a slow reader.

## Symptom
SIGTERM cut a 12 MB response after 2 s, and HTTP/2 reset a steady reader 30 s after the engine's end. The usage record said `ok`.

## Cause
The router took a request for ended once its response was queued. HTTP/2's write timeout did not restart with progress after the last write.

## Fix
The shutdown waits for unsent responses, and for a large response on a link to another site, which had the same mistake. Each 16 KiB restarts HTTP/2's timeout.
A response with over 32 KiB to send is recorded when it is sent, or as `client_too_slow`, `canceled` or `shutting_down` when it is cut.

## Verification
Both tests fail without the fix, for each protocol. `requests/router_shutdown_truncates_complete_response`, `api/shutdown_cuts_response_in_transfer`,
`api/http2_reset_of_steady_reader` and their controls exit 0.
