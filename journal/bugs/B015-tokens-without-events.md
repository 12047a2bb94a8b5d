# B15: A resumed llama-server chat continues from another context

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestResumptionRestoresTokensWithoutAnEvent`, `TestAmbiguousTextRestoresNoTokens`, `TestStreamWithoutTokenCountsCannotResume` and `TestContinuationWithoutThePluginShowsNoHiddenToken` in `internal/worker/engine/openai`
- **Changelog:** A stream on llama-server, or on vLLM without the plugin, resumes or migrates only with all of its tokens, including those that had no event, and otherwise ends with `not_resumable` or stays on its worker.
- **Upgrade step:** While llama-server workers of 141606f remain, a stream with unreported tokens that resumes on one of them can end with that engine's parse error instead of `not_resumable`. Retry the request.
- **Cost:** A sampled llama-server chat no longer resumes or migrates after a token that its text does not show (31 of 31 such interruptions in the test; for a model that opens every answer with an empty reasoning block, every sampled chat), or whose text has several possible splits. Streams at temperature 0 lost none. A greedy resumption makes one short request for each gap. Checkpoints have a new mark, `?`.

## Symptom

A chat began with an empty `<think>` block, leading whitespace or a control token. After its worker was lost or drained, the rest of the text differed
from an uninterrupted answer, with no error, and exceeded `max_tokens`.

## Cause

A checkpoint has the token IDs of the events. llama-server sends no event for a token that completes no text, and neither engine sends one for a token
that its parser consumes. `findPosition` found such gaps only by comparing text, so a token without visible text was left out of the continuation's
prompt.

## Fix

The worker asks for the engine's own count of generated tokens in every event (`timings_per_token` on llama-server, `continuous_usage_stats` on vLLM),
and removes it from the client's events. The record has a `?` for each token that was counted and not reported. A stream whose events lack the count
cannot resume.

On llama-server the next worker establishes the missing tokens. A greedy engine generates them again, and the result must match the reported IDs and
the text. For a sampled stream, exactly one sequence of that many tokens must spell the event's text. If tokens remain unknown, the engine must
repeat the text from there, which a sampled one rarely does, or the stream is refused. Text is no longer tokenized to guess its tokens.

vLLM without the plugin had the same gap behind a reasoning parser. It now refuses such a stream.

Workers of earlier releases write no `?`, so a stream that began on one is still checked by its text alone. They cannot detokenize a `?`, so they do
not continue such a checkpoint.

## Verification

Without the fix, all six cases of the first test returned another text or usage. `engines/llama_resumption_omits_consumed_tokens` passes, also with
`--newline`, `--control-token` and `--migrate`, and so does its control.

The first test interrupts a 12-token response on llama-server at every event. With temperature 1 for its sampled streams, these are refused:

| The response has | Chat, temperature 0 | Chat, sampled | Completion, temperature 0 | Completion, sampled |
| --- | --- | --- | --- | --- |
| A character of four byte tokens, or text withheld for a stop sequence | none | none | none | none |
| An empty reasoning block | none | all 9 | none | none |
| Leading whitespace that the parser drops | none | all 11 | none | none |
| A control token | none | all 11 after it | none | 3, directly after it |
