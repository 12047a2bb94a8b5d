# Router CPU

## Problem

After [pass-through](engine-path.md), the router missed three targets beside nginx: 2.7x its CPU for unstreamed responses
(1.2x), 1.5x its sustained rate with TLS (2x), and 0.86x its CPU for a plaintext token (0.85x). This pass closed none of them.

## Where the CPU goes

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

## Attempts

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

Not built: an own HTTP/1.1 connection loop, and leaving unstreamed responses in `net/http`. By the profile either saves at most
15% of an unstreamed request, which reaches no target, and either adds a second path.

## All kept changes together

No gain is visible from outside. Medians and ranges of three alternating runs on a 32-core VM with a contended host, four cases at a time:

| Case | Before (1c76c6c) | After (63717e6) | nginx, six runs |
| --- | --- | --- | --- |
| Plaintext, µs a token | 17.5 (17.0-19.2) | 20.0 (17.8-21.1) | 18.4-28.6 |
| TLS | 24.8 (19.5-25.0) | 22.7 (22.0-24.9) | 27.2-41.4 |
| Unstreamed at 20,000 tokens/s | 3.4 (3.3-3.5) | 3.9 (2.6-3.9) | 0.81-1.87 |
| Unstreamed at 200,000 tokens/s | 1.9 (1.5-2.1) | 1.7 (1.4-1.9) | 0.51-0.81 |
| Thousand tokens/s sustained with TLS | 145 (129-147) | 109 (22-136) | 52-103 |
| The same again, beside only nginx | 185 (144-198) | 193 (153-241) | 84-114 |

The plaintext memory case failed once for each commit. It also failed in one of four later runs of an earlier build, with 30 errors,
the last `received 21 tokens, expected 20`. The benchmark's source sends a whole response for a resumption too, so any resumption or migration
gives too many tokens. That is the likely cause, but neither it nor its trigger was confirmed.
