# Swapping weights inside a running engine

## Problem

With 180 s starts, a rollout of 60 workers at 65% utilization took 727 s and its rollback 734 s, nearly all of it engine
starts. Published swaps from host memory take 2-10 s on others' GPUs. But vLLM answers 200 to many reloads that leave
a wrong model, and no GPU was available, so safety has to come from checks on the user's machines.

All figures are from vLLM 0.10.2 on one CPU thread, on a shared 32-core VM whose load average was 70-200.
`go test ./test/engines -swap-suite -timeout 60m -run 'SwapSuite|SwapsOnVLLM|StaleDerived'` repeats them.

## Proving that a profile may swap

| Option | Verdict |
| --- | --- |
| Trust the NaN fill and the parameters' digests | No. Both pass while a layer computes with a stale copy of its weight. vLLM's oneDNN path keeps such a copy in a closure, where no hook can list it. |
| The first swap from v1 to v2 waits for a fresh start of v2 | Not built. The first release waits for a start, and the proof covers only the tensors that this release changed: a later one can change the source of a derived tensor that never went stale before. |
| Each worker compares its own swap and start | Not built. It doubles every start of a new profile. |
| One worker starts with `--load-format dummy`, swaps, and must equal a peer's start | Chosen. Every tensor changes, it needs no second version, and it runs while the fleet starts anyway. |

The cost of a new profile is that one worker becomes ready later: 4.3 s after its peers with 60 s starts and 4 s swaps. If
the check fails, that worker starts twice. A stale copy in one of two layers moved the logprobs by 0.27 on average, against a
tolerance of 0.01. The tolerances are guesses for GPUs. On the CPU the difference under load was at most 5.5e-6.

Each later release needs its own comparison, for behaviour that depends on the values. At first that was an audit, which comes after clients have had
answers, so it bounds a fault and does not prevent it. It now remains only behind `engine.serve_unconfirmed_swaps`, and by default a confirmation
comes first ([B26](bugs/B026-unconfirmed-swaps.md)). With an audit in progress, a rollback of 12 fake workers with 4 s swaps took 4.7 s.

## The outage of a swap

| Step, 2 GB | Seconds |
| --- | --- |
| NaN fill | 0.15-0.19 |
| `reload_weights` | 0.24-0.31 |
| Search for NaN | 0.13-0.15 |
| Digest of 1 KiB block sums, in place of SHA-256 of every byte (1.6 s) | 0.13-0.14 |
| A probe with a prompt of three tokens | 0.58-0.61 |

The probe was the largest step, so after a swap it has one token, and the chat probe is dropped. One pass for both the
NaN search and the digest would save 0.13 s, but a sum of floats loses low bits and a sum of integers misses part of a block.

| Run | Swaps | Restarts | Shortest restart / longest swap |
| --- | --- | --- | --- |
| Three-token probe | 1.41-2.74 s | 46-103 s | 16.8 |
| One-token probe | 1.06-2.07 s | 35-77 s | 16.9 |
| The same at `nice -15`, so with little waiting for a core | 0.58-0.96 s | 29-31 s | 30.6 |

The load differed between these runs, so they do not isolate the probe's gain. An idle machine starts this model in 13-19 s,
which against the last row's swaps would be a ratio of 14-33.

On another host, with the same hook, two runs gave swaps of 1.78-2.29 s and ratios of 10.6 and 11.4, which miss the target of 15. There one thread takes 0.42 s to fill 2 GB,
0.49 s to copy it, 0.30 s to search it and 0.27 s for its digest. With the probe's pass that is the whole outage. The test's engine has one thread; more were not tried.
On that CPU the search takes 3.3 s for 2 GB of BF16, probably because `sum(dtype=float32)` converts a copy. The test's model is float32, and the hook is unchanged.

## Other results

- 200 rollouts of three workers, 601 swaps, under shared prefixes, 1,062 cancellations and 139 migrations: 5,708 responses had a
  fresh start's text, and no engine restarted. Each engine's 2,114 MB grew by about 3 MB in the first 100 swaps, and by 0.2-1.1 MB in the second.
- Six workers at 65% of 96 slots, with 50 ms steps and a 600 KB model: rollouts took 1.7 and 3.6 s, and 0 of 2,550 requests failed. The rollback
  command returned after 0.1 s. Only the audit restarted an engine.
- That 65% was the mean of Poisson arrivals, so rollouts began at as little as 52%. The load now also keeps at least 65 requests open. On five cores,
  a rollout, its rollback and another rollout began with 66, 65 and 66 of 96 slots in use, and took 1.2, 1.0 and 0.6 s. 0 of 2,256 requests failed.
- At a profile's first release, the worker that checked was ready 37.1 s after its engine's start, and its two peers after 34.9 and 36.8 s.

## Memory growth

The target is none, but an engine grew by 4-5 MB in 200 swaps. **Requests cause most of that, and the swaps about 0.5 MB.**
Figures are the resident memory of the API server and the engine core together, since the end of the first iteration. The model has 21 tensors.

| `TestSwapSuite200SwapsEqualFreshStarts`, one run each | Responses | Growth of the three engines, MB |
| --- | --- | --- |
| Unchanged | 3,632 | 4.2, 4.8, 5.7; at most 0.8 of it in the second 100 swaps |
| The same load, without a rollout after the first | 3,500 | 10.5, 11.5, 11.8 |

To separate the causes, a script called one engine directly, and a thread in each process sampled `smaps_rollup`, glibc's `mallinfo2` and
`sys.getallocatedblocks`.

| Each iteration | Growth after 200, MB | At the end of the run |
| --- | --- | --- |
| vLLM's `reload_weights` alone | 0.5 | 17.3 MB after 12,535; linear |
| `gulmora_swap` | 0.4 | 14.2 MB after 10,174; the same slope |
| `gulmora_swap`, a reset of the prefix cache and a probe | 0.7 | 9.0 MB after 5,985 |
| 1-6 concurrent chats, without a swap | 5.7; 6.1 | 13.2 MB after 2,950 |
| Both of the last two | 6.4; 7.0 | 13.8 MB after 2,499 |
| Both, with `gc.collect` and `malloc_trim` in `gulmora_swap` | 4.9 | |

- **Each reload leaks 64 bytes for each tensor, without a bound.** That is 42 Python objects and 1.35 KB a swap here, with or without our hook.
  It needs no vLLM: 21,000 calls of `get_tensor` in safetensors 0.8.0 leave 42,002 objects of 28 bytes, the size of an integer. That matches PyO3's
  `PySlice::new`, whose source never releases the integers that it passes to `PySlice_New`. A model of 1,000 tensors would lose 64 KB a swap in each rank.
- **The API server levels off.** With chats and swaps, it grew by 3.1 MB in the first 663 requests, and by 0.2 MB in the last 3,487 of 8,629.
  At the end, 39% of its growth was free memory that glibc retained.
- **The engine core had not levelled off after 10,229 requests.** vLLM's `Request` has a reference cycle, and Python ran no full collection in
  that time. After a forced one, 3.7 objects a request remained without swaps, probably the prefix cache's. With swaps, none did: a run of 2,499 swaps
  ended with 75,941 more objects than a run of 695, and `get_tensor` accounts for 75,768.

The hook is unchanged. A collection and a trim take 1 ms on this model, but remove only 1.5-2 MB of 2 GB, which swaps did not cause. vLLM's `eager`
load strategy does not call `get_tensor`, but copies each file into memory during the outage; it was not run.

## What went wrong

- **A worker drained for a target that it could not load.** A version stayed prepared after one of its blocks was found corrupt, so an
  assignment took the worker out of service until the repair. No test had covered the order of the verification and the drain.
- **An audit caused refusals.** Five of six workers carried the mean load with 15% slack, but not its random peaks: 41 requests got 503. A worker is
  now spare only with three standard deviations on top, so a small fleet audits off-peak.
- **Every fleet ran two checks.** The leader trusted `needs_check` in reports that predated its own verdict.
- **A new `cache_salt` is not enough.** vLLM's source shows that beam search ignores it. A reset alone fails silently while a canceled
  request holds blocks, so a swap does both, and the plugin turns a failed reset into an error.
- **The check could not see a resolved path.** It swaps to the version that it started with, so a wrapper that resolves `{directory}`
  would pass, and later reload the old weights. Each rank now reports the inode of the directory that it read.
- **A control call was not supervised.** An engine core that was killed during a reload left the API server alive and the call unanswered until `swap_timeout`.

## Left

- Hashing the locked files is one more pass after the transfer: about 6 s for 140 GB on eight cores, by estimate. It could overlap the transfer.
- A start in progress is aborted for another version of its profile, although finishing it and swapping would often be faster.
- A worker with room for two versions starts its second engine only at its first release.
- The compile cache is tested only as a stable path, because the CPU build here runs without compilation.
- A checkpoint that lacks a `k_proj` has another profile and restarts, but vLLM's fresh start accepts it too.
