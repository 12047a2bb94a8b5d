# B254: The usage record of a canceled vLLM stream counts events

- **Status:** fixed
- **Found by:** independent testing of ecccb426
- **Tests:** `TestVLLMStreamThatCannotResumeCountsJoinedTokens` in `internal/worker/engine/openai`
- **Changelog:** The usage record of a canceled or failed vLLM chat or completion counts every streamed token, also if the stream cannot resume.
- **Upgrade step:** none
- **Cost:** none

## Symptom

With a frequency penalty or `logprobs`, `output_tokens` was 1% to 17% below what the client had read.

## Cause

vLLM joins tokens into one event while its API server lags. A stream that cannot resume has no token IDs, so each event counted as one token.

## Fix

The plugin announces joined tokens in an event of its own. Without it, the worker takes them from each choice's running usage, which it already asks for.

## Verification

The test failed without the fix, by one token. It depends on vLLM's lag, so it can miss the bug, but cannot fail without it. On real nodes, no record of 8 canceled streams is below what its client read.
