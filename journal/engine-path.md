# Engine path

## Problem

Workers decoded each of an engine's events and sent only its text, and routers encoded new events around it. Reasoning
was dropped without an error, tool calls were refused, an engine's error lost its status, and no real engine could resume.
The replacement had to carry any response and keep the router's cost for each token.

## Design

| Question | Choice | Not chosen |
| --- | --- | --- |
| Who sets the labels | The worker. A router never parses a response. | The router, which has 60 times a worker's tokens |
| Framing | An event that equals the previous one outside its text and token IDs travels as those alone: 16 bytes instead of about 280. Any other travels whole. | Whole events, which multiply wide-area traffic and cannot be merged at saturation. A generic byte difference, which does not say what is text. |
| Unstreamed requests | Unstreamed at the engine too. They restart after a failure, and cannot migrate. | Joining a stream's chunks, which needs a rule for every field |
| The end of a stream | The `finish_reason`, usage and `[DONE]` travel as one message | Separately, so that a client could get a `finish_reason` and then an error |
| Mixed releases | The same protocol names. A request without a response ID gets text, and the ingress router encodes it. | A second protocol name, with two of each link |

## Resumption

| Option | Result |
| --- | --- |
| The text as an assistant prefix | Not exact: on the test model llama-server tokenizes 2 generated words as 17 tokens. |
| Run the request again and drop what the client has | Exact only when greedy, and the gap is the whole answer's decode time. Kept for tokens whose IDs are missing. |
| Token IDs through `/v1/completions` | Chosen. Equal to the uninterrupted response at each of 9 positions, interrupted once or twice, on both engines and endpoints. |

vLLM reports IDs for `return_token_ids`. llama-server ignores that and `return_tokens` on its OpenAI endpoints, and
reports them only with probabilities. Stop sequences caused every surprise:

- vLLM sends a token's ID before its text, so the new worker decodes the IDs to find the unsent text. It also searches for
  stop sequences itself, because one can span the interruption.
- llama-server sends no event, and so no ID, for a withheld token. It drops withheld text at `max_tokens`, which the
  continuation has to imitate, and its `/v1/completions` ignores a `stop` that is a string.

Migration first looked like a resumption without the failure. But another router can take the free slot, and the
stream is then cut. Starting the new attempt while the old one streams does not work either: with sampling the two
diverge. So the old attempt's tokens are withheld, for a bounded time.

## Requests that crash engines

Counting two crashes for each request is not enough: the other requests of the first engine retry together with the
cause, and are on the second engine too. Only the worker sees all routers' requests, so it starts the likely causes one
at a time and names the one that was starting. Answering the client at once would let its retry reach another site before
the announcement, so the answer waits one round trip. On three vLLM workers, three SDK calls with an out-of-vocabulary
`stop_token_ids` cost two engines. In that run an innocent request got 503, with 8 requests left for 4 slots and 750 ms to
find one; restarts now have the timeout and priority of resumptions.

Copies that are sent before the first crash is known can still cost more than two engines. These options were considered, and none was measured:

| Option | Why it is not built |
| --- | --- |
| Ask the other routers before running a new body | Only this bounds the whole fleet, since three sites cannot otherwise tell a copy from a first request. It adds 250 ms to nearly every request. |
| Hold a router's copies until the first has a token | It still costs one engine in each site, and delays legitimate bursts, such as parallel samples of one prompt, by a prefill. |
| Keep copies on their affinity worker past its load limit | The same bound until that worker is full. Every stream there decodes more slowly meanwhile. |

## The adapter's CPU

`BenchmarkWorkerAdapter` on an 8-core VM, in µs a token, one run each unless noted. nginx took 21-27 in the same runs, and one build
varied by about 20%, so only the large steps are certain.

| Step | Events spread over a step | In one burst |
| --- | --- | --- |
| A goroutine for each stream with raw system calls, and a frame for each token | 44.7 | 27.5 |
| At most one frame a millisecond, without raw system calls | 46.2 | 37.7 |
| Both | 28.0 | 35.6 |
| An own `epoll` set that wakes the goroutines every 1 ms; every 5 ms | 35.3; 35.5 | 23.0; 32.4 |
| The same with `GOMAXPROCS=1` | 24.7 | |
| One goroutine reads and parses all streams, with a new connection for each | 29.0 | 21.3 |
| Connections reused (medians of three) | 22.6 | 20.3 |
| Batches of 5 ms instead of 3 (medians of three; within the noise) | 21.8 | 21.3 |

The wrong guess was that batching wake-ups would be enough. Each goroutine still ran on whichever core was idle, and
missed the cache in each of about ten layers between `bufio.Scanner` and the socket. Checking the engine's listener for each new
connection was then 12% of the profile. Batches cost latency: the median from engine to client, router included, rose from
0.5 to 6.3 ms at 1,000 streams. The pause is proportional to the number of streams.

## The router's CPU

`directServer`, `Sink.Prefetch` and the raw clock call were removed together with this change, and not measured alone.
Medians and ranges of three alternating runs on the same VM, the earlier build with its shorter events:

| Case | 23dfd9f | Pass-through | nginx |
| --- | --- | --- | --- |
| µs a token at 20,000 tokens/s | 17.5 (17.4-18.8) | 20.1 (17.6-21.0) | 23.3 (19.2-27.2) |
| Unstreamed at 20,000 tokens/s | 4.3 (3.6-4.6) | 4.2 (3.2-4.8) | 1.5 (1.2-1.7) |
| Unstreamed at 200,000 tokens/s | 1.3 (1.2-1.5) | 1.7 (1.5-1.8) | 0.74 (0.63-0.79) |
| Thousand tokens/s sustained with TLS | 147 (146-151) | 132 (121-162) | 89 (88-111) |

Twenty minutes earlier 23dfd9f sustained 223 and 177 on that VM, and builds with pass-through 106-169, so the loss may be
larger on a quiet host.

| Change | Gain alone |
| --- | --- |
| No frame for a load that only the receiving router raised | Unstreamed at 200,000 tokens/s: 1.48 µs a token (1.25-1.71) to 1.28 (1.20-1.51) |
| Checkpoints in pooled pages | About 12 KB less garbage a request, computed. No change of rate above the noise. |
| 126 bytes of waiting tokens in a stream instead of 70 | None above the noise |
| `GOGC=200` | None: 128 thousand tokens/s with TLS (121-144) against 127 (106-147). Not kept. |

An unstreamed request has no token left to optimize. In its profile, socket calls and polling take 24%, `net/http`'s
work for a connection that returns from a hijack 12%, the runtime's monitor thread 10% (the lease's clock call wakes it),
allocation 8%, stack growth 5%, JSON validation 5% and the choice of a worker 4%. nginx's whole cost is about a third of the
router's, so the socket calls, TLS to the worker and JSON validation alone use up the target of 1.2x.

At saturation most windows that miss 100 ms follow a garbage collection, which takes a quarter of the one core for
100-180 ms. A request leaves about 22 KB of garbage, of which 9 KB is the buffers that `net/http` abandons at each hijack.
