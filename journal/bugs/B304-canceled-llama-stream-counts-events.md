# B304: The usage record of a canceled llama-server stream that cannot resume counts events

- **Status:** fixed
- **Found by:** independent testing of fcc77582
- **Tests:** `TestLlamaStreamThatCannotResumeCountsJoinedTokens` in `internal/worker/engine/openai`
- **Changelog:** The usage record of a canceled or failed llama-server chat or completion counts every streamed token, also with tools, penalties or reasoning.
- **Upgrade step:** none
- **Cost:** llama-server sends its timings with each event of such a stream, as it does for a resumable one, and the worker removes them.

## Symptom

A client with `tools` read 2,000 tokens, some of them parts of emoji. The record had about 1,700.

## Cause

llama-server sends one event for all tokens of a character, or of text that it has withheld. Only a resumable stream used its count of tokens. B254 had fixed that for vLLM alone.

## Fix

Every streamed chat and completion asks for `timings_per_token`, and each event counts the growth of its choice's count. So does a stream that has stopped being resumable, as at its first reasoning.

## Verification

All five cases of the test failed without the fix. On real nodes, 0 of 4 records are too low, where 4 were, and the control passes.
