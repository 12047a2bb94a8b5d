# B253: The usage record of a canceled llama-server batch counts one prompt

- **Status:** fixed
- **Found by:** independent testing of ecccb426
- **Tests:** `TestLlamaStreamOfSeveralPromptsNeverReportsTheCountOfOne` and `TestPromptCountIsExactOrUnknown` in `internal/worker/engine/openai`
- **Changelog:** The usage record of a canceled llama-server completion with several prompts has the tokens of all of them.
- **Upgrade step:** none
- **Cost:** Such a record is written up to 2 s late. If the stream fails instead, its `prompt_tokens` is `null`.

## Symptom

A client closed a stream of two prompts, and the record had 11 prompt tokens for 1,012.

## Cause

Each prompt has its own progress events, which overwrote one count. Some arrive after the first output, which fixes the count for the router.

## Fix

A batch reports no count at its start. After a cancellation the router asks the worker, which tokenizes each prompt. Doing so before every batch would delay its first token.

## Verification

The first test fails without the fix. On real nodes, the records of three canceled batches have the sums.
