# B603: An engine that serves only embeddings claims that it can swap

- **Status:** fixed
- **Found by:** `gulmora engine check` on vLLM with `--runner pooling`
- **Tests:** `TestEmbeddingServerPassesTheProbe` in `internal/worker/engine/openai`
- **Changelog:** none: no release had it.
- **Cost:** none

## Symptom

The step `swap` failed with "the engine returned 0 logprobs", and the exit status was 1. A worker would have reported that it will swap, and restarted after each attempt.

## Cause

A start with digests but no logprobs keeps its scope, so that the reference table can reject a corrupt engine. A pooling model never has logprobs.

## Fix

The plugin gives a pooling model as a reason against swaps.

## Verification

The test requires that reason from a real pooling engine.
