# Ejecting only the workers that are slow

## Problem

A prefill chunk delays every stream of its engine. Routers ejected a worker after three slow windows of 0.5 s, so one long prompt
ejected a healthy vLLM worker. Its streams migrated, and their prefills slowed the next workers. Nothing limited the ejected share.
The fake engine hid this, because its token interval was constant.

## The engine model

`timing: batched` has chunked prefill and one KV pool, with constants calculated for 70B parameters on eight H100s. No GPU was used.
It is not the default, because the other scenarios' limits assume that a request's latency does not depend on other requests.

## Options

| Option | Result |
| --- | --- |
| 30 slow windows instead of 3 | A prototype took 98 s to eject a worker that was 4 times slower. |
| A flag in each frame while a prompt is in prefill, and routers ignore those intervals | A prototype had no false ejection, and ejected that worker after 9 s. But at 55 short prompts a second, a worker almost always has one without a token, so it would never be judged (calculated). It also ignores decode load: a full KV pool makes a step 3.7 times longer than an idle engine's. |
| A cost model fitted to the site | Not built. Fitted while caches are warm, it underestimates every prompt after a cutover, which is when the cascade starts. |
| The lowest interval of a window | Not built. Every step of an 8 s prefill is slow, and tokens that arrive together give intervals near 0. |
| **The worker measures its steps with their load, and routers compare those by a bound** | Chosen. |

A step's duration is a constant plus a multiple of the streams, the context and the prefill. So a healthy engine under a load that is
at most r times a peer's, in each of those, needs at most r times the peer's interval. That bound needs no constants, and no knowledge of the cache.
A worker is slow only above 2.5 times the median, and above 1.5 times the lower quartile of its peers' bounds.

The worker measures because it sees all routers' prompts. All routers then judge the same numbers, and agree on the fifth of the site that may be ejected.

The first-token signal is gone. It alone caused 7 false ejections in the prototype, since a cache miss looks like a slow engine.
A worker whose prefill alone is slow is avoided for its backlog, and not ejected. Workers of 4536d6f7 send no pace, so new routers eject none of them.

## Measurements

Real processes with `timing: batched` and Mooncake's lengths. "Before" is the same build without this change. Both ran at once on two shared cores.

| 12 workers, 2 routers; each of six workers is 4 times slower for 20 s; one run | Before | After |
| --- | --- | --- |
| Ejections, by both routers | 114 | 18, all of the slow worker |
| Time to eject the slow worker | | 2.2-4.2 s |
| First token, median and p99 | 1.35 s, 25.4 s | 0.23 s, 7.2 s |

| 2 sites of 12 workers and 4 routers, no fault, one rollout | Before | After |
| --- | --- | --- |
| Ejections | 708; 547 in the first 8 minutes | 0; 0; 0 |
| Rollout | 77 s; stalled until I ended the run at 600 s | 25 s; 79 s; 24 s |
| First-token p99 before the rollout | 12.0 s | 7.7 s; 7.6 s; 7.9 s |
| The same, from 40 s after it | 10.2 s | 8.4 s; 9.1 s; 8.4 s |

The runs of 77 s and 79 s were starved by tests on the same cores. The cap of a fifth never applied, so it has no gain of its own here.
The aim of 8 s after the rollout is missed. The likely cause is that each router sees only its own prefills: in simulation the p99 is 5.5 s with one router and 8.9 s with four.

On two cores of their own, three runs of 14234647, which predates probation, had no ejection and no failed request. The rollout took 12.0-13.7 s. The p99 was 8.2 s, 7.9 s and 8.1 s before it,
and 7.6 s each time from 40 s after it. All three had the same traffic seed.

## Probation

Independent testing found that the bound alone misses a busy worker ([B440](bugs/B440-busy-slow-worker-is-never-ejected.md)). A slow engine accumulates streams and
prompts. It then has no step without a prefill, and its load explains any interval. The routers therefore remove the explanation: after two paces above the limit, of any kind,
a worker gets only the requests that no other can take. That moves no stream and causes no spill, so it needs no cap.

Real processes, 5 or 6 workers, one of them 4 times slower for 30 s. Each cell is one run, and gives the time to its ejection.

| Traffic for each worker, and timing | Windows of 4536d6f7 | The bound | With probation |
| --- | --- | --- | --- |
| 40 prompts of 1,155 tokens a second, `fixed` | 1.8 s | never | 7.7 s |
| 5 of 12,000 tokens, `fixed` | 1.6 s | never | 7.4 s |
| 15 of 1,155 tokens, `batched` | 1.5 s | never | 4.3 s |
| Mooncake's trace, `batched` | | 5.7 s | 6.3 s |
| Half unstreamed with 8,000 tokens, `batched` | 3.2 s | never | 20 s; 11 s with the baseline |
| The same, `fixed` | 2.3 s | never | never, but on probation after 5 s |
| All unstreamed, `batched` | 8.2 s | 27-30 s | 17 s |
| All unstreamed, `fixed` | 23 s | 26 s | 29 s |

The baseline is the worker's own latest normal pace. Unstreamed requests are packed on few workers, whose peers have a quarter of their load and so give no useful bound.
The last three rows miss the aim of 15 s. An unstreamed response shows its speed only at its end, and its prompt counts as a prefill for as long as chunks of 512 tokens would need.
Taking a later request's first token for the end of that prefill would be faster, but assumes that the engine prefills in order of arrival.

Probation can take a conversation from its cache. With agents on 12 workers and a rollout, one run each completed 4,526 requests without it and 4,581 with it, and neither had an ejection.

## Wrong guesses

- That ignoring prefills is enough. Reading the rates of the full-size run showed that it would blind the check there.
- That an unstreamed request can count as in prefill until it ends. With some such traffic no step would count. It now counts for the steps that chunks of 512 tokens would need.
- That the same bound suits the speed which operators see. A half-speed worker with two streams beside a peer with one showed 92%, which a test of the monitoring caught. That figure now ignores a load of a few streams.

## Warnings during a cutover

A healthy cutover raised `capacity_low`, `utilization_high` and `first_token_slow`, which advises a rollback. Suppressing them for the
whole rollout would hide a slow canary. They now allow for the slots that a progressing cutover is reloading in that site, and `inter_token_slow` always applies.
