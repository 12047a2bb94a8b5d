# vLLM's reference engine and fingerprint

A fresh start that confirms a release takes 180 s on a 70B model, and injected faults showed four holes in that confirmation. This entry covers
what runs inside vLLM. All runs used the CPU build of vLLM 0.10.2 with one compute thread, on four cores of a busy machine.

## The reference

The reference runs the production command unchanged. With `GULMORA_REFERENCE=1`, the plugin gives its first load to the dummy loader and turns off
CUDA graphs, which would keep that model's addresses. For each version it frees the model and calls the runner's own `load_model`. The new model
takes the KV cache and the compiled code.

| Option | Result |
| --- | --- |
| Append `--load-format dummy`, and restore the format with `update_config` | The first checks did this. It had to parse the command, and missed a format in a configuration file or a wrapper script. |
| `--enforce-eager` in place of turning off only the graphs | Correct eager and compiled engines differ by 0.020-0.027 in BF16, above the tolerance. |
| Rebuild inside the swapped process | It shares process-wide caches and compiled constants with the swap, and missed both faults. |
| A process that pauses before its load | It serves one release, and compiles after the weights arrive. |
| **Rebuild in a process of its own** | It found every fault below. |

| 2 GB in float32, six loads and three starts | Seconds |
| --- | --- |
| Swap | 1.3-2.4, and 5.3 for the first |
| The reference's load | 1.8-2.5, and 3.7 for the first |
| Fresh start, without compilation | 20.9-23.8 |
| Fingerprint | 6.2-8.0, and 10.7 for the first. Its digests take 0.5-1.4. |

The reference stayed at 3.6-3.7 GB over those loads. On one CPU thread, the fingerprint's 168 prompt tokens and 17 decode steps now cost more than the swap.
Since every swap has one, a worker is out of service for 7.0-9.1 s, where it was for 0.6-2.3 s. On GPUs those 19 steps should take about 0.4 s; that is an estimate.

| Injected fault | Differs in |
| --- | --- |
| Two groups of 64 bytes are exchanged | Parameters |
| A stale copy in an attribute, made at the load or by the first request | Derived digest |
| A stale copy in a closure, or in a cache of the process | Prefill logprobs |
| A kernel that the first weights have selected | Prefill logprobs |
| A float that compilation has made a constant | Prefill logprobs |
| A stale pointer that only decode steps use | Decode logprobs |
| A tensor that the loader skips | The load fails. |

In a fleet of ten workers under load, a release took 1.2 s and its rollback 0.5 s, and neither started an engine. Four faults followed, and all
1,855 responses equaled a fresh start's.

## The compile cache

| Link named by | Result |
| --- | --- |
| The profile | A restart reused the earlier version's constant, and was wrong by 0.16. |
| The profile, and by the version after a mismatch | An engine that does not swap has no comparison, so it would stay wrong. |
| **The version** | Right in every case. A machine's first start of a version compiles. |

## The digest

Unweighted sums of 1 KiB miss any permutation inside a block. SHA-256 on the host would move every byte over PCIe. The device now multiplies each
32-bit word by a random 64-bit number of its index, and the host hashes one sum for each 16 KiB. 64-bit words would halve the work, but two flipped top bits
always cancel there.

| 2 GB on one CPU thread, three runs | Seconds |
| --- | --- |
| Unweighted sums | 0.09-0.15 |
| Weighted sums, with a new tensor of products for each chunk | 3.3-3.8 in a bare process, and 0.5-1.4 inside vLLM |
| **Weighted sums in one reused buffer** | 0.47-0.48 |

The first form's time seemed to be arithmetic, and was the allocator. No GPU was available, so the size of an accelerator's chunk is a guess.

Digests of the two methods differ, so the platform first named the method, and upgraded workers formed a scope of their own. The new comparison was expected
to repeat any ban of the earlier scope. It did not after a small release ([B460](bugs/B460-upgrade-lifts-a-swap-ban.md)). The platform is unchanged again, which is safe because the table takes no earlier digest.

## Scratch buffers

The derived digest must be equal on a new engine and on one that has served for a week.

| Option | Why not |
| --- | --- |
| A list of names | Each architecture and version adds some. |
| Only what a load has written | It misses a copy that the first request makes. |
| Omit what equals its value after construction | A shared rotary table that the first request converts would count in a fresh start, and not in a reference. |
| Tensors' version counters | Custom operators and graphs do not advance them. |

Three rules need no names:

1. `torch.empty` returns zeros while the model is constructed. Without this, a rebuilt model's padding holds the earlier model's bytes, and 8 of the 13 cases of `TestReferenceOnVLLM` fail.
2. A value that changes without a load is scratch. A fingerprint has two different requests, so every engine sees such a change.
3. A tensor of zeros does not count, because a buffer that only other requests write is still zero in the reference.

A buffer that only other requests write, and that does not begin as zeros, causes a false mismatch. That costs restarts, and no wrong answer.

## Later versions of vLLM

None could be run. The changes follow readings of upstream's source, and one test has a stub of its layout.

| Upstream | The plugin |
| --- | --- |
| It imports the handlers after the plugins, from other modules, and may pass more keywords. | An import hook wraps them anywhere under `vllm.entrypoints`, and passes every argument. |
| It renamed the draft model's attribute, and does not reload that model. | Speculation with a draft model is a reason not to swap. |
| `update_config` may be gone. | It is no longer called. |
| A layerwise reload overwrites the NaN of a missing part. | The reference's load finds that tensor, and the parameter digests differ. |
| FP4 cannot be filled, and a search for NaN in FP8 allocated four times the tensor. | Only types with a NaN are filled, and FP8 is searched as bytes. |
| `RoutedExperts` pads its experts. Grammars begin at other tokens. | Not supported, and the worker logs that. |
| The Rust front end bypasses the handlers. | The worker's test at each start logs that. |
| An extensible KV cache may span unmapped memory. | Not handled: zeroing it would fail the swap, and the engine would restart. |
| Compiled code is no longer in `compiled_codes`. | A reference is expected to trace again after each load. |
