# Stream writing

## Problem

A site forwards 700,000 tokens a second to 35,000 streams. The floor is one socket write for each token. The targets
were 0.85x of nginx's CPU for each token, twice its sustained rate, and 20 KB a stream (55 KB with TLS). Earlier
prototypes had shown that a `net/http` handler with `Flush` costs as much as nginx and 33-43 KB a stream, and that
writing frame by frame collapses at 8,000 streams. Hijacking the socket fixes both but loses keep-alive, and a router
cannot afford thousands of TLS handshakes a second.

## Design

| Question | Choice | Not chosen |
| --- | --- | --- |
| Parsing HTTP | `net/http` parses, the handler hijacks, and the connection returns to `net/http` through a listener (since replaced by [an own loop](router-cpu.md)) | An own parser or fasthttp: more exposed code, and a second server for HTTP/2 |
| Writing | Link readers buffer tokens and queue the streams. One flusher for each core writes. | A goroutine for each stream, woken for each token |
| Coalescing | Tokens that arrive while a stream is queued share its write | A timer, which delays tokens on an idle router too |
| Slow clients | A non-blocking socket with a backlog, beneath TLS | Write deadlines: a timeout breaks a `tls.Conn` permanently |

## First results

One core for each proxy, medians of three runs.

| | Router | nginx | Ratio |
| --- | --- | --- | --- |
| CPU µs a token: plaintext, TLS | 16.8, 18.8 | 18.5, 26.9 | 0.91, 0.70 |
| Thousand tokens/s at a p99 within 100 ms: plaintext, TLS | 201, 137 | 149, 67 | 1.35, 2.0 |
| KB a stream: plaintext, TLS | 10.2, 21.3 | 18.3, 44.1 | 0.56, 0.48 |

Coalescing alone takes a token from 16.8 to 4.9 µs at saturation. Both plaintext CPU targets were missed:

- **Unsaturated.** The benchmark has 60 workers, so at 20,000 tokens/s a frame carries only 8 tokens. An unstreamed
  response, which writes no token, still costs 6.1 µs a token for frames and requests. At the target load a frame
  carries about 200 tokens.
- **Saturated.** The guess behind 2x was that nginx pays for every token. It does not: one read returns all of a
  stream's waiting events, so it falls to 6.6 µs a token. Within 100 ms both proxies visit each stream once, and the
  router saves only the read. It does keep new requests moving: 56 ms at p99 to reach a worker, against 231.

## Later changes

Three runs each on a busy host, where everything costs more. The last two rows ran side by side.

| Change | Gain alone |
| --- | --- |
| The v2 JSON package instead of `encoding/json` and a UTF-8 pass | 215 to 62 µs for a 12,000-token prompt |
| HTTP/1.1 first in ALPN (`client_tls.prefer_http2` reverses it) | 44.0 µs a token (42.8-45.9) to 29.1 (28.1-29.6). The socket write is only a third of the HTTP/2 profile: `net/http` passes each flush through three goroutines. An own HTTP/2 server could share writes between streams, and was not built. |
| Raw system calls (`internal/net/rawsocket`) | 29.9 µs a token (29.2-30.5) to 27.4 (26.2-28.1) at 20,000 tokens/s, and 23.6 to 22.6 at 35,000. The monitor thread had been 9% of the profile. A first comparison showed no gain (16.1 to 16.8), but its ordinary calls ran after other cases had left the host. |

## Second pass: toward the roofline

`BenchmarkRoofline` gives the proxy's core to a thread that only makes the socket writes. It takes 10.4 µs a write at
20,000 tokens/s, and 9.5 µs with 8,000 streams. On loopback a write includes the receiver's TCP input and wake-up. With
25 ms between tokens, a write carries at most 4 within 100 ms, so one core can sustain about 420,000 tokens/s
(378-422), which is 2.7x nginx. The 2x target leaves a quarter of the core for everything but those writes.

`perf` showed that the router's own cost was cache and TLB misses, not instructions: the kernel's write evicts
whatever a stream used 25 ms earlier. A method that only loads two atomics was 3.3% of the profile.

| Medians of three alternating runs | Before (b8cea79) | After (ce6162c) | nginx |
| --- | --- | --- | --- |
| CPU µs a token at 20,000 tokens/s | 17.0 | 14.8 | 20.6 |
| The same on 8 cores at 200,000 tokens/s | 16.7 | 12.6 | |
| Thousand tokens/s sustained | 186 | 267 | 157 |
| p99 from client to worker at that rate, ms | 46 | 10 | 232 |
| p99 at 60% CPU, ms | 4.1 | 2.3 | |
| Unstreamed, µs a token at 20,000 and 200,000 tokens/s | 6.0, 2.2 | 2.4, 1.1 | 1.0, 0.5 |

### What each change gained

On a busy host one binary's CPU for each token varied by 20% between runs, so small changes were compared by all of
the router's `perf` samples divided by those inside its socket writes. At 20,000 tokens/s, three runs each:

| Change | Without | With |
| --- | --- | --- |
| A raw system call for the boot clock. Each admission had woken the monitor thread. | 1.89 (1.84-1.89) | 1.84 (1.83-1.88) |
| Tokens wait inside the `Stream`, and a frame's streams are looked up together | 1.84 (1.83-1.88) | 1.85 (1.80-1.88) |
| A shorter pointer chain to the socket, and pooled buffers | 1.85 (1.80-1.88) | 1.74 (1.72-1.79) |
| A flusher loads 32 sinks before it writes the first | 1.71 (1.70-1.72) | 1.68 (1.64-1.69) |
| `directServer`: ordinary requests on a reused connection skip `http.Server` | 1.76 (1.73-1.76) | 1.68 (1.64-1.69) |

The second pays only at saturation, where receiving tokens fell from 26% of the profile to 7% (one profile each).

Sustained rates with one change removed, three runs side by side, with the search starting at 140,000. The host moved a
binary between about 230 and 290, so only the merging and the latency stand out from the noise.

| Variant | Thousand tokens/s | p99 from client to worker, ms |
| --- | --- | --- |
| All changes | 290 (238-292) | 10 |
| One event for each token, even when saturated | 219 (218-229) | 10 |
| No `directServer` | 229 (208-293) | 9 |
| Flushers never yield | 283 (242-296) | 42 |

`runtime.Gosched` cannot give requests priority, because the scheduler polls the network only when nothing is runnable.
`rawsocket.Yielder` waits for a byte that it sent to itself.

### The p99 at 60% CPU

`gctrace` showed a collection every 3 s that lasted 16-35 ms, so about 1% of tokens met one. A request left 20 KB of
garbage: 8 KB of `http.Server` buffers that a hijack never returns, and a second copy of the body. Each lease renewal
also allocated an 800 KB gzip compressor, and 60 aligned pings went out each second. These were removed together and
not measured alone.

### Tried and dropped

| Idea | Result |
| --- | --- |
| Hold each stream until it has 4 tokens, the best case of a deadline schedule | 207 thousand tokens/s (200-235) against FIFO's 210 (208-243) on a busy host. A saturated FIFO settles at the same 4 tokens a write, and has a lower latency below that. |
| `io_uring`, one submission for each decode step, alternating with `sendto` in the roofline | 3-5% of a write (12.2 against 12.7 µs). Not worth a second write path beneath TLS. |
| Huge pages for the heap (`madvise`) | About 4% of the saturated profile in one run. Go has no interface for it. |
| One shared copy of the events' constant prefix | 1%, within the noise |
| 80 MB of heap headroom between collections (9f1959b) | Once the garbage was gone, a p99 of 2.0 ms (1.9-3.0) against 2.3 (1.9-2.4), and the same CPU, for 45 MB. Removed. |
| Yielding 3, 20 or 50 times in a pass | No difference in rate above the noise. With 3, a request waited 26-29 ms. |

Writing from the link's reader was not built. With 111 tokens in a frame the whole scheduler is 8% of the profile, and
under saturation every request would wait behind a pass over all links.

### What is left

At saturation the writes to clients take 67% of the core, and 2x needs about 75%. The rest is flat: 7% reads, parses and
routes requests, 7% receives tokens and starts responses, 4% reads and decrypts frames, and 2% sends requests. nginx does
no JSON parsing and has no TLS to its upstream. The three small gains above would not close the gap together.
