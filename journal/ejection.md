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

## Wrong guesses

- That ignoring prefills is enough. Reading the rates of the full-size run showed that it would blind the check there.
- That an unstreamed request can count as in prefill until it ends. With some such traffic no step would count. It now counts for the steps that chunks of 512 tokens would need.

## Warnings during a cutover

A healthy cutover raised `capacity_low`, `utilization_high` and `first_token_slow`, which advises a rollback. Suppressing them for the
whole rollout would hide a slow canary. They now allow for the slots that a progressing cutover is reloading in that site, and `inter_token_slow` always applies.
