# Sleep, defaults and later versions in the real engines' adapter

Three things had to work on engines that cannot run here: a sleep needs a GPU, conda-forge has only vLLM 0.10.2, and it has no SGLang. Every time below is from the CPU build of
vLLM 0.10.2 with one compute thread, on four cores of a busy machine. Upstream's source was read as single files from a stored index, which mixes releases, pull requests and forks:
mostly one tree that already has model runner V2 and `RoutedExperts`, and later copies of the KV cache and of SGLang's scheduler. None is known to be exactly 0.36.

## Measuring a sleep

CPU vLLM answers `/sleep` with 200 and frees nothing. SGLang does the same without its memory saver, and with it but without the CPU backup, it wakes with other bytes.

| Source of the numbers | Why not |
| --- | --- |
| `/is_sleeping`, or SGLang's `memory_usage` | They are the engine's own claims. |
| The driver's use by process | In a container its process IDs are the host's. |
| The device's use | A second sleeper counts twice. With 72 GB awake and 5 GB asleep on 80 GB, the check would compute 87 GB, and refuse the second sleep of every release. |
| **The device's use, less the worker's other sleepers** | A foreign process counts as the engine's, which only refuses a sleep. |

SGLang's scheduler asserts that it is idle at a release, so one canceled request that is still running ends the process. `/flush_cache` fails until then, and so precedes the sleep.
The plugin makes vLLM's `/reset_prefix_cache` behave in the same way. SGLang's `/health` generates a token, so a sleeper is watched only through its process and its listener.

The first emulation resized each tensor's storage to zero. It failed after a fingerprint, because `numpy()` makes a storage fixed. `madvise` and `mprotect` are also closer to the
real allocator: the addresses stay, and a step of a sleeper crashes. A wake fills the KV cache with NaN, since vLLM maps new memory without writing it. The adapter now zeroes it.

From the source, and not run: vLLM's sleep allocator keeps a pool's freed blocks, so a reference would hold two models. It therefore starts without `--enable-sleep-mode`.

In a fleet of two such workers under load, a release that needed new processes rolled back in 2.8 s without a start, and a wake that changed one value by 1e-6 ended in a restart.
All 513 responses equaled a fresh start's (one run, with a 600 KB model).

## Swapping a template or the generation defaults

| Option | Result |
| --- | --- |
| The worker sends the template and the defaults in each request | `/v1/responses` has no such field, later versions need `--trust-request-chat-template`, and the worker would repeat vLLM's rules for limits and stop tokens. |
| Run the handlers' constructors again | It leaks a thread pool each time, and misses the tokenizer and the input processor. |
| **Replace the server's copies, and follow a request to the engine's input** | A swap and its rollback equaled fresh starts on three endpoints, with seeded sampling. |

The first plan put a rendered prompt into the fingerprint. That proves little: a reference would reload by the same code, a sample misses the branch that a fix changes, and a template with the date
differs between days. The plugin instead records the text that Transformers compiles and the parameters that reach the engine, and compares them with a new read of the directory.
A cache that the test adds to vLLM fails the swap. Each start also tries a replacement, because a copy that is merely equal then proves nothing ([B600](bugs/B600-swap-keeps-a-configured-template.md)). `chat_template.json` stays in the profile, because only a processor reads it, and the check would not see a stale one.

In a fleet of ten workers under load, a template fix took 1.2 s and its rollback 0.5 s, and neither started an engine (one run, with a 600 KB model).

## Later versions of vLLM

"Stand-in" means a test with the layout that was read. Nothing ran on such a version.

| Assumption | State |
| --- | --- |
| Handlers are imported before plugins | Fixed earlier by an import hook. The class and method names were still the same. Stand-in. |
| Handlers take no further keywords | Fixed earlier. Stand-in. |
| The Rust front end bypasses the plugin | Not supported. The test at each start reports it, and `engine check` prints that. |
| Grammars need 0.10.2 | Fixed without a reasoning parser: `_create_grammar` and `structured_outputs`. Stand-in. With one it is reported, because the end of reasoning is now state that the handler passes in, and a wrong guess gives invalid output. |
| Experts are in `FusedMoE` | Fixed for any module with `w13_weight`. Padding follows each projection, so only each projection's first value is NaN, and the rest is zero. Stand-in, and one run on 0.10.2 with a missing up projection. A model without `LinearBase` is reported. |
| The draft model is `drafter` | Fixed earlier: the configuration decides, and such an engine does not swap. |
| NaN reveals a missing part | A layerwise reload allocates each layer with `empty_strided`. The reference's load finds the missing tensor. The padding would have differed from a start's and banned the scope, so the reload now allocates zeros. Not tested. |
| NaN search and fill work on FP8 and FP4 | Fixed earlier. |
| The digest misses permutations | Fixed earlier. Tested on 0.10.2. |
| Uninitialized buffers are derived values | Fixed earlier. Tested on 0.10.2. |
| `zero_()` covers only mapped memory | Fixed. A note on vllm#56492 says that the extensible cache is now the default on CUDA, so this was no corner case. It is released before the reload, which also needs the room, and committed again. Stand-in. |
| `update_config` exists | It is no longer called. |
| A client's `chat_template` is rendered | Fixed earlier: routers refuse it. |
| llama.cpp maps no tensor | Fixed earlier with `LLAMA_ARG_LAZY_MODE=off`. |
| SGLang reports no token IDs | It does for completions only, and no test could check a continuation, so its streams still do not resume. |
| The first stop sequence in the request applies (not in the study) | Later versions take the one that ends first. The plugin uses vLLM's own detokenizer. Without the plugin, a stream with several stop sequences now resumes only on 0.10.2. |

The replay's other internals were unchanged: the detokenizer, `get_tokenizer`, the loader's two functions and `reload_weights`. Each new field of `SamplingParams` must have its default, which new fields do.

## The fingerprint's cost

| 2 GB in float32, three runs | 1 thread | 4 threads |
| --- | --- | --- |
| Reload | 1.0-1.2 s | 0.5-0.6 s |
| Preceding request | 0.8-1.3 s | 0.5-0.6 s |
| Prefill of 160 tokens | 3.7-4.0 s | 1.8-1.9 s |
| 16 decode steps | 3.5-6.2 s | 3.7-4.0 s |
| Digests | 0.9-1.0 s | 1.3 s |

Nothing was changed, because each saving loses something. Four sequences of four steps would save 2.7 s, and skip the graph for a batch of one, in which the injected stale pointer is.
A shorter prompt stays inside one 128-token block. Omitting the preceding request after a process's first fingerprint saves a tenth, and risks a ban if a buffer is scratch for only one version.
The cost is 19 passes over the weights at a CPU's 9 GB/s, which a GPU makes in well under a second (an estimate).

## Fingerprints that failed

- vLLM caps a request at the `max_new_tokens` of the generation defaults, so a limit under 17 cut the fingerprint's decode steps, and that engine could neither swap nor sleep. Further requests with longer prompts would have
  replaced decode steps by prefills, which a reference with other defaults does not equal. The plugin instead lifts the limit for that request, by a header that no client can set.
- A pooling model has no logprobs, so its wake could not be checked. Its embedding takes their place, scaled to a mean square of 1: the values of a unit vector of 4,096 dimensions are about as small as the tolerance.

## Pinned copies

The comparison of loaders on a GPU did not run, because no machine was available in any of nine attempts. So the swap still uses vLLM's `reload_weights`, for which others report about 17 s at 140 GB, and 4 s remains checkpoint-engine's figure.
