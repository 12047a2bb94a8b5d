# B340: A fresh start reuses code that was compiled for other weights

- **Status:** fixed
- **Found by:** injected faults at 4536d6f7
- **Tests:** `TestNoCompiledConstantOfAnotherVersionPassesOnVLLM` and `TestOnlyStartsOfOneVersionShareADirectoryName` in `internal/worker/engine/openai`
- **Changelog:** Each version has its own entry in vLLM's compile cache, so no engine runs code that was compiled for other weights.
- **Upgrade step:** vLLM never deletes entries of `VLLM_CACHE_ROOT/torch_compile_cache`, so delete old ones from time to time.
- **Cost:** A machine's first start of each version compiles. Swaps do not.

## Symptom

With a Python float that is derived from a weight, a swapped engine and the restart that confirmed it agreed exactly, and both were wrong. No real model with this fault is known.

## Cause

Compilation makes such a float a constant. The key of vLLM's cache has the model's path, which was a link named by the profile.

## Fix

The link is named by the version that the engine starts with. A reference engine has a name of its own. [vllm-reference](../vllm-reference.md) has the options.

## Verification

Both tests fail with links that are named by the profile. The first runs vLLM's own compiler backend and cache on a CPU.
