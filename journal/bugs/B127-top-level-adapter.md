# B127: A release that changes a top-level adapter swaps, and keeps the old adapter

- **Status:** fixed
- **Found by:** independent testing of 141606f, as a lead
- **Tests:** `TestOnlyWhatAnEngineReadsAtItsStartCounts` in `internal/worker/engine/profile`
- **Changelog:** A release that changes a top-level `adapter_model.safetensors` or `new_embeddings.safetensors` restarts the engines.
- **Upgrade step:** none
- **Cost:** Versions with such a file get a new profile, and so repeat their first check.

## Symptom

Two versions that differed in the values of `adapter_model.safetensors` had one profile. vLLM's `reload_weights` reloads only the base model,
and the fingerprint's request names no adapter. This was shown for the profile, and not on an engine.

## Cause

Every top-level `.safetensors` file counted as weights, and so only by its tensors' shapes.

## Fix

A file from which vLLM loads an adapter or its added embeddings counts with its content, as one in a subdirectory already did.

## Verification

Without the fix, the test's cases `top-level adapter` and `added embeddings` have equal profiles. There is no reproduction script.
