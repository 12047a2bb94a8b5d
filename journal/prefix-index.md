# A shared prefix index, and load in tokens

## Problem

Routers hashed a conversation's opening to a worker, and counted streams. On engines whose prefill slows their streams (`timing: batched`), that had three faults:

- The hash included the first user message, so a shared system prompt or document went to a random worker: 56% of its tokens were cached, where 95% could be.
- Each router saw only its own prefills, and counted their cached bytes as work.
- Long prompts saturate an engine at a third of its slots. Such a site spilled nothing beside an idle one, and `status` called it a third full.

## Options

| Option | Verdict |
| --- | --- |
| Share only the backlog | Not built. It counts cached bytes, so in simulation the agents' hit rate fell from 93% to 74%. |
| A prefix tree in each router, as in SGLang | Not built. With four routers its model serves less than the hash did, except on shared prompts. |
| The engines' KV events, as in Dynamo | Not built. They name token blocks, so routers would need a tokenizer, and each engine its own adapter. A model with the engines' exact state serves at most 2.4% more. |
| Workers send the hashes of each prompt, and each router runs an LRU policy | Not built. An agent's turn would send its whole context again, and a new router would know nothing. |
| **Each worker models its cache, and routers copy that table** | Chosen. Only blocks that enter or leave it cross a link, so an engine's prefill rate bounds the traffic. A table has numbered entries, so a router's memory has a bound that no worker can exceed. |
| Workers refuse above a limit in tokens | Not built. Tokens are an estimate, and a burst of long prompts would get 503 in a fleet of one site. A saturated worker is only a worse choice than another site. |

A router minimizes `backlog + context / 20 + streams + 4 x (uncached + KV excess)`, in bytes. Loads within 8 KiB count as equal, and a hash of the prompt
breaks the tie. Without that, ten routers with the same reports would choose the same worker, and the copies of a request that crashes engines would each choose another.

The hashes include the API key. Placement would otherwise show a client whether another has sent a prompt. Keys that share a system prompt each pay for their own copies of it in the index, but not in the engines.

## Load served

Capacity is the requests a second for each worker at which 90% start within 1 s of an uncached prefill, and keep 100 ms a token. The site has 16 workers and 4 routers.
The engine's timing is a model with calculated constants; no GPU was used. The first five columns are from a discrete-event simulator, to within 2%. Its SGLang and Dynamo are reimplementations.
The last column is this project's routers, workers and links in virtual time, one run each, at the capacity of the better Dynamo or above.

| Workload | Hash | SGLang | Dynamo, weight 1 / 8 | Index | Exact state | Real routers: rate, share within the objective |
| --- | --- | --- | --- | --- | --- | --- |
| Mooncake conversation | 0.70 | 0.47 | 1.16 / 1.23 | 1.29 | 1.29 | 1.23, 96.5% |
| Agents' sessions | 3.15 | 0.66 | 2.09 / 4.00 | 4.65 | 4.76 | 4.00, 99.6% |
| 2,000 shared prompts of 8k tokens | 4.18 | 6.44 | 7.50 / 6.87 | 9.51 | 9.11 | 8.60, 100% |
| 100 to 100k tokens | 0.26 | 0.33 | 0.58 / 0.58 | 0.58 | 0.58 | 0.58, 97.3%; 0.60, 77.2% |
| Azure's lengths | 15.8 | 15.8 | 15.8 / 15.8 | 15.8 | 15.8 | 15.8, 90.4%; slots refuse 9.4% |
| *Mooncake toolagent* | 1.80 | 1.14 | 2.33 / 2.55 | 2.66 | 2.66 | 2.55, 93.4% |
| *Mooncake synthetic* | 0.62 | 0.45 | 1.09 / 1.16 | 1.27 | 1.27 | 1.16, 95.7% |
| *Three hot prefixes* | 11.6 | 11.6 | 11.3 / 11.6 | 11.6 | 11.6 | 11.6, 97.3% |

No weight was varied on the workloads in italics. Real routers with the hash (2f6c0630) meet the objective for 78.0% of the shared prompts at 4.3, and for 56.9% of the synthetic trace at 1.16.
On mixed lengths they do better than their simulation: 91.2% at 0.29, and 90.1% at 0.30. **The gain there is 1.9-2.0 times**, and KV memory limits every policy to 0.58.
With 30 workers, the hash had 89.6% at 0.29 and the index 81.3% at 0.58, so that site misses a gain of 2 as well. It was not run between those rates.

## What each part gains

Simulated capacity, with one part removed.

| Without | Conversation | Agents | Shared prompts | Mixed lengths |
| --- | --- | --- | --- | --- |
| Nothing | 1.29 | 4.65 | 9.51 | 0.58 |
| The index in the choice | 1.16 | 1.27 | 4.27 | 0.58 |
| Other routers' backlog | 1.04 | 4.65 | 9.72 | 0.46 |
| The contexts | 1.29 | 4.00 | 8.92 | 0.58 |
| The KV excess | 1.29 | 4.76 | 9.51 | 0.58 |

The KV excess gains nothing among equal workers. It decides spill, and keeps migrations from filling a worker's memory.
At 4.6 agents' requests a second, a weight of 8 for the request's own prefill, or of 1/50 for the contexts, drops the share within the objective from 97% to 74% and 59%.
Weights of 2 or 3 recover more slowly from a cutover. A tolerance of 2 KiB changes no share by more than 1.3 points.

## Real processes

One run each, on four shared cores.

| Case | Before | After |
| --- | --- | --- |
| `traffic/long-prompt-spill`: first token p50 / p99, share spilled | 11.3 / 29.8 s, 0%; 16 requests unserved | 0.76 / 8.2 s, 26% |
| Mooncake's lengths on 2 sites of 12 workers: p99 before, and from 40 s after, a rollout | 7.6-8.2 s, 7.6-9.1 s ([earlier runs](ejection.md#measurements)) | 4.3 s, 4.5 s |
| Agents at 3 a second for each worker: requests in the minute before a rollout, and in the one from 60 s after it | | 2,483 and 2,981 |
| `traffic/prefix-affinity` for 20 s: cached tokens | 43% | 48% |

The agents' load was still rising; it settled at 2,930 a minute. In the minute of their cutover, 797 requests had a median first token of 14 s and a p99 of 42 s. All engines changed
at once, and every session's context needs a prefill, which took each engine 47 s. No placement avoids that work.

## Cost

| For each router of a site of 200 workers with 1.25 million KV tokens | `BenchmarkSite` in `router/prefixindex`, on a busy machine |
| --- | --- |
| Memory | 38 MB; about 130 MB at the limit of 16,384 blocks for each worker (calculated) |
| A search for a cached prompt of 12,000 tokens | 4.4 µs |
| A block that replaces another | 1 µs and 20 bytes. 6,700 uncached prompts of 1,155 tokens a second take 3% of a core and 0.6 MB/s (calculated). |

Each request also sends each router three reports of about 16 bytes, which share the frames that carry tokens or the stream count. Only a prefill of 16 KiB or more gets frames of its own.

Router CPU in µs for each token, from `router/benchmark` with 60 workers and windows of 20 s. The two builds ran at the same time, and changed cores between runs.

| Case | 4536d6f7 | Now | Change |
| --- | --- | --- | --- |
| Streamed, 1,155 prompt tokens | 24.7, 24.2, 23.0 | 24.5, 24.4, 23.9 | -1% to +4% |
| Streamed, 12,000 prompt tokens | 24.6, 23.4, 23.3 | 26.6, 24.1, 24.0 | +3% to +8% |
| Unstreamed, 950 requests a second | 1.83, 1.70 | 1.95, 1.79 | +5% to +6% |
| Unstreamed, 95 requests a second | 5.34, 5.68, 5.10 | 6.21, 6.11, 5.92 | **+8% to +16%** |

The last case uses an eighth of a core, and misses the limit of 10%. Its cause is not isolated; against 2f6c0630 the rise was 9-15%.

## Wrong guesses

- **That probation explained why real processes did worse than the simulator.** On the conversation trace they had 87% within the objective, against 97%. Without probation they had 88.5%, and
  the same code in virtual time had 96%. The likely cause is the fake engine's steps, which run late on cores that 70 processes share. Other runs of real processes had 81.5% on that trace, 84.5% on toolagent, 90.5% on mixed lengths at 0.56, and 100% on shared prompts.
- **That a request in a cutover can wait for its cheapest worker.** A worker that had just loaded looked expensive during its ramp, and stayed idle. Workers with a long backlog now leave the choice first.
- **That the report after an unstreamed prefill caused that rise in CPU.** Omitting it for short prompts changed nothing measurable. It stays omitted, because it needs a frame to each other router.
- **That a cost in bytes suits every engine.** 8 KiB is 80 ms on GPUs, and many seconds on a CPU. The measured prefill time now scales the bytes.

## Left

- The model does not see an engine's own evictions, output tokens that a later turn repeats, or a cache in host memory. An error costs a miss, or a backlog that is too short.
- Prompts below 1 KiB have no block. Workers of 4536d6f7 send no table, so new routers place requests on them by load alone.
- An unstreamed request does not show its first token, so it leaves the backlog at 25,000 tokens a second, and one below 16 KiB does not enter it. Without streamed requests only KV memory makes a site spill early.
- SGLang's KV size is read as its source describes it, and was not tested on a running SGLang.
