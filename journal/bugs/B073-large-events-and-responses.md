# B73: Events and responses within the documented limits fail

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestLargeEventsDoNotFailAClientThatReads` in `internal/router`; `TestOtherGoroutinesRunDuringALargeCopy` in `internal/core/largecopy`
- **Changelog:** Large events no longer end a stream with `client_too_slow`, and a response near 255 MiB no longer disconnects its worker.
- **Upgrade step:** none
- **Cost:** a stream's backlog can hold 64 MiB of large writes, which count against `request_memory`.

## Symptom
A client that read at full speed got `client_too_slow` after events of 300 KB. A response of 254 MiB failed, together with its worker's other streams.

## Cause
The router held a large write against `backlog_size` at the next flush, however soon that came. The worker copied the response three times in one piece. Go cannot preempt
a copy, so a garbage collection stopped the process, and its heartbeats, for over a second.

## Fix
Writes of 64 KiB or more are exempt from `backlog_size` until the backlog is small again. `write_timeout` still ends a stream that is not read.
Package `largecopy` copies in steps of 1 MiB: in the worker's read and labelling of a response, and in the router's link, socket and HTTP/2 buffers.

## Verification
Without the fix, the first test ends with `client_too_slow` for each protocol. The second covers only the copying routine, because the pause depends on the host.
`api/large_event_fails_fast_reader`, `api/large_response_silences_worker` and their controls exit 0. The latter exited 1 on the same host just before the change to the copies.
