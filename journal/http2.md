# HTTP/2

## Problem

HTTP/2 was the costliest client path: 42 µs a token against 32 for nginx, and 75 KB a stream with a connection for
each. The router avoided it by preferring HTTP/1.1 in ALPN. The socket write was only 33% of the profile, because
`net/http` passes each flush from the handler's goroutine to the connection's, and from there to a third that writes.
The targets were 0.85x of nginx's CPU and 55 KB a stream.

## Options

CPU µs a token at 20,000 tokens/s (500 streams), on one core of a busy host. Median and range of three alternating runs.

| Option | A connection for each stream | 64 connections | 8 connections |
| --- | --- | --- | --- |
| `net/http` | 44.8 (44.4-45.6) | 39.4 (39.3-40.8) | 35.8 (34.9-37.2) |
| `net/http`, with a goroutine that coalesces writes beneath TLS | 41.7 (40.5-44.3) | 36.5 (35.8-39.0) | 28.9 (28.5-29.4) |
| **An own connection loop** on the framer and HPACK of `golang.org/x/net/http2` | 27.7 (27.7-29.5) | 23.2 (23.1-25.0) | 18.4 (16.7-18.7) |
| nginx (one earlier run) | 35.1 | 30.5 | 26.7 |

Coalescing beneath TLS took a few lines: every `socket.Write` went to the backlog. It removes system calls and none of
the handoffs, so it stays above nginx. `dgrr/http2` was read and not measured: it also has three goroutines for each
connection, and it needs fasthttp handlers, which would be a second copy of request handling.

The own loop, `internal/router/http2server`, has about 1,100 lines. It calls the same `http.Handler` as HTTP/1.1.
[measurements.md](measurements.md#http2) compares it with nginx. Commits b8cea79 and 9f2ab68, alternately on a VM that ran nothing else,
differ by this change and by work on the flush path (stream-writing.md):

| | Before | After |
| --- | --- | --- |
| µs a token, a connection for each stream | 38.4 (29.2-40.0) | 18.8 (18.3-23.9) |
| µs a token, 64 connections | 34.0 (29.5-36.5) | 16.9 (16.0-20.1) |
| µs a token, 8 connections | 30.9 (27.8-33.2) | 13.0 (12.2-15.9) |
| KB a stream, a connection for each | 71.8 (68.8-72.8) | 26.1 (25.5-27.4) |
| KB a stream, 64 connections | 26.8 (26.8-27.4) | 9.3 (9.3-9.5) |

The memory case has almost no prompt. The framer keeps a connection's largest frame in each direction, up to 16 KiB.

## Which goroutine writes

A connection with one stream writes on the caller's goroutine. One with several starts a goroutine, and all frames added
before it runs share its write. Each half was measured alone.

| Case | Caller writes | New goroutine writes |
| --- | --- | --- |
| One stream, one core, µs a token | 25.9 (24.5-27.0) | 26.2 (25.0-26.9) |
| One stream, two cores (four runs) | **27.0** (25.3-28.6) | 29.9 (28.9-31.7) |
| 64 connections, one core | 22.4 (21.1-23.8) | 23.0 (22.2-24.0) |
| 8 connections, one core | 19.3 (19.0-19.4) | **15.2** (13.8-17.1) |
| 64 connections, sustained tokens/s (one run) | 203,000 | **287,000** |

The first row nearly removed the direct write, and with it the need for a non-blocking socket. The difference appears only
on several cores, probably because a new goroutine wakes an idle thread. The first plan for sharing writes was a callback
from the flushers at the end of each batch. It was not built, because the goroutine needs nothing from them.

Reading a stream's backlog from an atomic, without the connection's mutex, was within the noise and was not kept: 9.3 µs
(8.8-9.7) against 10.1 (9.5-10.3), with four cores, 8 connections and 120,000 tokens/s.

## ALPN

HTTP/1.1 with TLS took 17.2 µs in the runs above. HTTP/2 costs the same or less once streams share connections, and
9-18% more when they do not. Reading the clients' frames is 6% of that profile: Go's client sends WINDOW_UPDATE as it
reads. HTTP/2 also saves handshakes and open files, so it is now preferred, and `client_tls.prefer_http2` is removed.

## The sustained rate depends on where its search starts

The search began at 100,000 tokens/s. With a connection for each stream nginx failed during that first burst of
handshakes and reported 39,000. From 25,000 it reaches 85,000, so the HTTP/2 cases start lower. The router's lead
there is 1.6x, not the 2.8x of the first measurement.

## Limits

| A client can | Bound |
| --- | --- |
| Open streams | 1,000 on a connection, then `REFUSED_STREAM` |
| Reset streams, or make the server reset them | 2,000 running handlers on a connection, those of closed streams included |
| Send resets, PING, SETTINGS, PRIORITY or empty DATA | 4,000 a second (SETTINGS, which visits every stream, counts as 100), then the connection is read more slowly. Closing it would let one user of a load balancer end the others' streams. |
| Leave the replies unread | Reading pauses at 64 KiB of output. The socket's write timeout closes the connection. |
| Send CONTINUATION without end | 64 KiB and 10 s for a header block. The framer alone accepts any number of empty frames. |
| Send bodies faster than handlers read | A 1 MiB window for the connection |
| Keep a stream's window closed | `backlog_size` for a completion, 1 MiB for all other responses of a connection, and `write_timeout` |

These apply to each connection. Across connections only `connections` and `request_memory` apply.

## What the tests found

- The first version reset a stream with `NO_ERROR` once it had answered an incomplete request, as RFC 9113 allows. curl
  7.88 then often printed a framing error instead of the 401 or 413. The server now discards the rest of the request
  until its deadline.
- The framer reports invalid HEADERS padding as a stream error without decoding the block, which would leave the two
  HPACK tables different. The server makes it a connection error. This came from reading the framer's source.
- h2spec passes 146 of 146 strict cases, in the package's tests and against a router with TLS. A plaintext router
  passes 145: it answers an invalid preface in HTTP/1.1, because that port serves both versions.
- 1.1 million fuzzed byte sequences and 400,000 fuzzed frame sequences found nothing.
