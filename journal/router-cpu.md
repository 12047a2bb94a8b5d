# Router CPU

## Problem

After [pass-through](engine-path.md), the router missed three targets beside nginx: 2.7x its CPU for unstreamed responses
(1.2x), 1.5x its sustained rate with TLS (2x), and 0.86x its CPU for a plaintext token (0.85x). Small changes closed none.
After a redesign the last two are met, the rate without a margin.

## Where the CPU went

Percent of `perf` samples, one profile each, on a reserved core of a busy VM. A dash is under 1% or not separated.

| Work | Unstreamed, 95 requests/s | Plaintext, 20,000 tokens/s | TLS, 130,000 tokens/s |
| --- | --- | --- | --- |
| `sendto` | 10 | 53 | 50, of which 47 by flushers |
| The scheduler and `epoll` | 13 | 7 | 1 |
| Reading and decrypting frames | 7 | 10 | 3 |
| Flushers outside the system call | - | 10 | 23 |
| Receiving tokens | - | 5 | 9 |
| `net/http` outside the handler, and stack growth | 15 | 3 | 3 |
| The handler | 19, of which JSON 4 and choosing a worker 3 | 3 | 4 |
| The runtime's monitor thread, which the lease's clock call wakes | 10 | 4 | - |
| Background garbage collection | 4 | - | 1 |

- **Unstreamed.** The floor is two wake-ups, two reads and two writes. 1.2x allows at most 44% of today's CPU, and the first
  three rows, JSON validation and protobuf already take 37%. The rest has no item above 10%. At this rate 60 workers also send about
  two heartbeats for each request; the links' timers and the dispatcher's monitor take 2%.
- **Sustained.** The earlier guess that garbage collection sets the limit was incomplete. A collection costs 35-50 ms of CPU
  every 3-5 s and does fail its window, but in a traced search the two last windows missed 100 ms without one. 2x needs a quarter
  less CPU, which is half of everything outside `sendto`. That part is flat: the first access to each of about ten objects
  of a stream, half of them in `crypto/tls`, takes 1-3%.
- **Garbage.** Of the bytes allocated, 34% are the two buffers that `net/http` abandons at a hijack, and 20% the request's body.

## Small changes

One binary's CPU for each token varied by 20% between runs, so each change was built alone and judged by its own function's share
of the profile. Ranges of three runs, in percent:

| Change | Case and function | Without | With | Kept |
| --- | --- | --- | --- | --- |
| Tokens skip a bake sample that has no bucket | Saturated, `ObserveTokens` | 2.8-3.0 | 0.2-0.3 | Yes. Its caller fell less: 13.2-13.8 to 10.1-13.7. |
| 126 bytes of waiting tokens instead of 62 | Overloaded, `deliverOutputs` | 14.1-19.3 | 12.8-13.7 | Yes. The p99 did not improve. |
| The response's head in a pooled buffer, without `fmt` or growing the header map | Unstreamed, `writeHeader` | 3.2-3.3 | 1.9-2.3 | Yes |
| The same without `http.Header.Write` | The same | 3.2-3.3 | 1.3-1.4 | No: it needs its own escaping |
| Growing a request's stack once, from `RemoteAddr` | Unstreamed, `morestack` | 4.5-4.7 | 1.7-2.2 | No: it depends on the order of `net/http`'s calls |
| `hijackedWriter` in the response's allocation | Saturated, `getBacklogSize` | 1.1-1.6 | 0.8 | No |
| The event template in the response's allocation | Saturated, `AppendOutput` | 7.1-8.2 | 5.0-7.7 | No |
| Huge pages for the heap by `madvise` (one run) | Saturated, flushers outside `sendto` for each 100 inside | 49 | 34 | No: it guesses the heap's addresses |

No gain is visible from outside. Medians and ranges of three alternating runs on a 32-core VM with a contended host, four cases at a time:

| Case | Before (1c76c6c) | After (63717e6) | nginx, six runs |
| --- | --- | --- | --- |
| Plaintext, µs a token | 17.5 (17.0-19.2) | 20.0 (17.8-21.1) | 18.4-28.6 |
| TLS | 24.8 (19.5-25.0) | 22.7 (22.0-24.9) | 27.2-41.4 |
| Unstreamed at 20,000 tokens/s | 3.4 (3.3-3.5) | 3.9 (2.6-3.9) | 0.81-1.87 |
| Unstreamed at 200,000 tokens/s | 1.9 (1.5-2.1) | 1.7 (1.4-1.9) | 0.51-0.81 |
| Thousand tokens/s sustained with TLS | 145 (129-147) | 109 (22-136) | 52-103 |
| The same again, beside only nginx | 185 (144-198) | 193 (153-241) | 84-114 |

## Roofline

- **A plaintext token.** The write takes 11 µs, which is 0.54x nginx.
- **An unstreamed request** takes nginx 185 µs, for about ten system calls. So few instructions can take that long only with cold
  caches, and the cost then follows the wake-ups and the amount of code. The VM has no hardware counters to confirm it. In the
  router's final profile, socket calls and `epoll` take 34%, the scheduler 4%, TLS and framing 5%, JSON 5%, HTTP parsing 4% and protobuf 4%.
  That is about 1.4x nginx with no routing, lease, usage record or response head. 1.2x needs a router that does not validate bodies
  or encrypt its links.

## An own HTTP/1.1 loop

With `http.Server`, each completion hijacked its connection and returned it through a listener. A request so had three new goroutines,
a regrown stack and two abandoned buffers. `http1server` replaces that, and the sockets' blocking mode.

| Question | Choice | Not chosen |
| --- | --- | --- |
| Parser | `http.ReadRequest`, which `http.Server` uses too | fasthttp: parsing is 4% of an unstreamed request, and HTTP/2 would need a second handler |
| The handler's goroutine | One of a small pool, with a grown stack and a read buffer | The connection's own, which would keep both for a whole stream |
| Waiting for input | A goroutine for each connection, which reads one byte | An own `epoll` set: scanning those stacks is under 1% of a saturated profile |

Four edge cases changed. The header limit is exactly 16 KiB, where `http.Server` allowed 4 KiB more. An unknown transfer coding gets
400 instead of 501, an empty `Host` gets 400, and no HTTP/1.0 connection is reused.

## What each change gained

Medians and ranges of four alternating runs on an otherwise idle 32-core VM, with 8 or 16 unstreamed samples. The counts are
three runs of `perf stat` on a busy VM, and include heartbeats. A dash was not measured.

| Measure | Before (eeea90f) | The own loop | And a raw clock call (6defab5) | nginx |
| --- | --- | --- | --- | --- |
| Unstreamed, µs a token | 2.68 (2.05-3.22) | 2.63 (2.23-2.75) | 2.21 (2.06-2.48) | 0.88 (0.64-1.17) |
| The same, divided by nginx's in the same runs | 3.3 | 2.9 | 2.4 | |
| Context switches for each unstreamed request | 6.7-8.0 | 6.6-7.0 | 4.3-4.8 | 1.5-1.6 |
| System calls for each | 24-27 | 22-23 | 20-22 | 11 |
| Plaintext, µs a token | 15.7 (15.2-17.4) | - | 15.5 (14.4-16.4) | 20.3 (17.7-21.2) |
| TLS | 17.5 (15.9-19.0) | - | 17.4 (16.6-19.7) | 26.9 (22.9-31.2) |
| Thousand tokens/s sustained with TLS | 190 (179-208) | - | 221 (217-230) | 110 (83-121) |
| The same, three earlier runs with a second router on the VM | 177 (173-186) | - | 192 (158-230) | 96 (86-117) |

The raw clock call had been removed for gaining under 5% of a streamed token. It gains 16% of an unstreamed request, because each
admission otherwise wakes the runtime's monitor thread. The wrong guess was that the loop would be the larger gain there.

Neither change moved a streamed token's cost. eeea90f also meets 0.85x in these runs, so the earlier 0.93x came from its contended
host. Side by side on a busy VM, in three or four runs, 23dfd9f with its shorter events takes 4-7% less for a plaintext token,
and 1-16% more for an unstreamed one.

### The loop alone

f486d35 against its parent, which already has the raw clock call. Medians and ranges of five alternating runs, on reserved cores of a busy VM:

| Measure | `http.Server` with a hijack | `http1server` | Pairs in which it won |
| --- | --- | --- | --- |
| Unstreamed at 200,000 tokens/s, µs a token | 1.97 (1.80-2.18) | 1.59 (1.43-1.97) | 5 |
| Unstreamed at 20,000 | 5.50 (4.42-6.13) | 4.78 (3.71-4.82) | 4 |
| Streamed with TLS | 26.3 (21.9-28.1) | 26.0 (22.7-26.8) | 4 |
| Thousand tokens/s sustained with TLS | 112 (87-134) | 134 (104-154) | 4 |

The ranges overlap, but three medians gain 13-20%, above the 10% that was required to keep the package.

## Comparing two routers within 2%

Alternating runs vary by 25% on a shared host, so ten pairs of d2754fa and 32857ec gave a mean of -1.3% and a median of +5%. The VM has no cycle counter.
Starting both benchmarks at once under one `taskset` puts both routers on the same core, at about 30% each, where they share its noise. With 20 s windows the ratio then varies by 3%.
They also evict each other's cache lines, so the method weighs misses more than a router alone would.

| Plaintext CPU a token, over d2754fa's | Mean of 6 pairs | Range |
| --- | --- | --- |
| 32857ec, with 4 s windows | 1.056 | 1.01-1.10 |
| One short loop reads each flushed stream's path to its socket, so that the misses overlap | 1.023 | 0.99-1.05 |
| Sent text stays in the stream until 126 bytes are there, so that most flushes touch no checkpoint page; the loop also reads the response's second cache line | 0.995 | 0.98-1.04 |

So the regression was real. A profile spread it over many cache misses in larger structs, which the benchmark of [dispatch](dispatch-structure.md#cpu) without sockets could not show.
On HTTP/2 the loop gained nothing (1.05-1.10) while it took the connection's mutex, which serializes the misses. With an atomic backlog size the ratio is 1.00-1.06.

The same method confirms `http1server`: unstreamed requests cost 0.81-0.84 of net/http's at 200,000 tokens/s in four pairs, and 0.86-0.90 at 20,000 in three.

## Tried and dropped

| Idea | Result |
| --- | --- |
| A flusher sleeps 2 ms after each pass, so that more writes share warm caches | 16.4 µs a token (13.8-16.7) against 15.6 (13.2-15.9), worse in each of six pairs, and a median latency of 2.7 ms against 0.3 |
| Load a flush list's streams, responses, templates and sockets in three passes before the first write | Flushers outside `sendto` for each 100 inside: 46-52 to 39-43 saturated with TLS, and 20-22 to 14-15 in plaintext. That is 3% of the profile. One such pass was added later, as above. |
| Huge pages for the heap, again | The same ratio: 45-50 to 35-38, about 6% of the profile, and 3% of a plaintext token. The sustained rate was higher in three of six pairs, and the p99 at a fixed rate rose from 67-84 ms to 94-134. |

## The memory case's extra tokens

`BenchmarkMemory/plaintext` failed about three runs in ten with `received 21 tokens, expected 20`. Logs showed that the router
had ejected a worker as slow and migrated its streams, and the benchmark's source answered each migration with a whole response.
The source now continues from the request's token count. Ten runs then passed, with 8 ejections and 1,070 resumptions.

That case has 500 ms between decode steps, so a first token takes 0-500 ms. The ejections are probably chance: a healthy worker's
fastest of four is sometimes far above the site's median in three consecutive windows.
