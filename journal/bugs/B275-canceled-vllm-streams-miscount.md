# B275: Some canceled vLLM streams still count events, or one prompt of a batch

- **Status:** partly fixed
- **Found by:** independent testing of 1b5eb87c
- **Tests:** `TestRunningUsageCountsEveryTokenAndNoPartOfABatch` and the expected failure `TestResponseWithoutThePluginCountsJoinedTokens` in `internal/worker/engine/openai`
- **Changelog:** The usage record of a canceled stream with `continuous_usage_stats` counts every streamed token, and that of a batch never has the count of one prompt.
- **Upgrade step:** none
- **Cost:** Without vLLM's plugin, a canceled batch has `null` as its `prompt_tokens`.
- **Known issue:** Without vLLM's plugin, the usage record of a canceled or failed `/v1/responses` stream counts one token for each event, which is too few while the engine lags.

## Symptom

With `continuous_usage_stats`, a record had 132 output tokens for 300. Without the plugin so had `/v1/responses`, and a batch recorded 10 prompt tokens for 510.

## Cause

A chunk with the client's own running usage counted as one token. The usage of a choice has only its own prompt, and the first was taken for the request's.

## Fix

Such a chunk counts the growth of the running usage. A batch reports its prompts before its end only if the plugin has summed them.

The events of `/v1/responses` have neither a count nor token IDs, and tokenizing their text again gives other tokens. Only code inside the engine can count them.

A request that includes `message.output_text.logprobs` gets one entry for each token of a text event. The worker does not add that: by its source, vLLM 0.10.2 refuses it for gpt-oss,
gives no entries for reasoning, and puts them into the final response too. Every response would also pay for logprobs.

## Verification

The first test failed without the fix. On real nodes, with and without the plugin, only the records of `/v1/responses` without it are still low.
