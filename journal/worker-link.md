# The router-worker link

## Problem

A worker carries about 600 streams at 40 tokens/s. One socket write for each token costs a third of a core
across the two ends, and a one-core worker needs that core to stage. A frozen worker keeps its sockets open, so
only silence reveals it, and its streams must continue elsewhere within 2 s.

## Framing

`BenchmarkTokenFrames`, both ends on one core over loopback TLS, 6 runs on an idle 32-core EPYC:

| Frame | CPU for each token |
| --- | --- |
| One token | 12.9 µs (12.3-18.7) |
| One decode step of 600 tokens | 0.082 µs (0.080-0.117) |

Tokens are encoded without protobuf and allocate nothing. Every other event is a protobuf message, so fields
can be added. The request carries the client's JSON unchanged: a real engine gets parameters that the router
does not know, at the cost of a second parse on the worker.

A first token gets its own frame. Waiting for the next step would add half a token interval on average.

## Liveness

Silence is counted in timer firings, not elapsed time. With a read deadline, a router that resumes from a
pause would close all of its healthy links at once.

The first design sent 4 heartbeats a second on every link. The estimate for 720 idle workers was under one
core; the measured cost extrapolates to about four. One site with 60 idle workers and 2 routers, three samples
of 8 s on a busy shared machine:

| Design | Worker CPU, ms/s | Worker wake-ups/s | Router CPU, ms/s |
| --- | --- | --- | --- |
| Heartbeat every 250 ms, unaligned timers | 3.6 (3.4-4.0) | 101 | 56 (53-58) |
| Idle workers only answer a ping each second; timers aligned | 1.6 (1.5-1.6) | 38 | 13 (12-13) |

The two changes were measured only together. Their cost: a frozen worker with no streams is detected in up to
2 s instead of 1.25 s, which delays a first token but interrupts no stream.

The first draft answered only empty frames. A ping that shared its frame with a cancellation would have gone
unanswered and closed a healthy link, so an idle session answers every frame.

A busy worker is pinged only after several seconds without another frame. Its own frames show that it is alive.

## Unstreamed responses

A router paid 6.0 µs a token for an unstreamed response, and nginx 1.0, because a frame woke the router at every decode
step. Nobody waits for those tokens, and another worker can recompute the ones that a failure loses. Router CPU in µs a
token, single runs on a busy host:

| Design | 20,000 tokens/s | 200,000 tokens/s |
| --- | --- | --- |
| A frame for each step | | 3.3 |
| Tokens go with the next frame, at the latest a heartbeat | 6.1-6.4 | |
| Heartbeats also fall on multiples of 50 ms (with `directServer`, see stream-writing.md) | 4.2 | 2.2 |
| Tokens are also merged into one event a second | | 1.7 |

On an idle host the last design takes 2.4 and 1.1 µs, against nginx's 1.0 and 0.5. What remains is the cost of a
request, not of its tokens. Aligned heartbeats help only as far as the workers' clocks agree, and the benchmark's workers
share one.

Sending nothing before the end was rejected. The first token gives the first-token metric and pins the epoch. The event
each second feeds `token_timeout` and the ejection of slow workers, which heartbeats cannot: they continue while an
engine hangs.
