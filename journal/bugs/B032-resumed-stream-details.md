# B32: A resumed stream shows special tokens, ends early, exceeds a reasoning budget or has wrong usage

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestResumptionRestoresTokensWithoutAnEvent`, `TestContinuationWithoutThePluginShowsNoHiddenToken` and `TestReasoningBudgetPreventsTheContinuationOfChats` in `internal/worker/engine/openai`
- **Changelog:** A resumed stream has the usage and length of an uninterrupted one and shows no special tokens, and a llama-server chat with a reasoning budget is no longer continued without it.
- **Upgrade step:** none
- **Cost:** No chat resumes or migrates on a llama-server with a positive reasoning budget. On vLLM without the plugin, a sampled stream no longer does once a special token has preceded some of its text.

## Symptom

- vLLM without the plugin sent the text of special tokens after a resumption.
- A sampled llama-server stream with an emoji ended early, with usage above `max_tokens`.
- A stream that ended at a stop sequence counted too few tokens.
- A chat under `--reasoning-budget` and `--reasoning-format none` reasoned past its budget.

## Cause

- `/detokenize` shows special tokens, and any text past the client's was taken for withheld text.
- After a gap, the rest of a sampled text was tokenized again, into other tokens.
- A continuation counted events, not tokens.
- A continuation is a completion, which has no reasoning budget.

## Fix

A continuation starts at the last record that has text. Text past the client's is accepted only if it is exactly what the stop sequences withhold. The
counts of B15 replace both the tokenization and the count of events.

llama-server does not report its budget, so the worker looks for a positive one in the command and the environment, and then continues no chat. It
cannot see one that a wrapper script adds.

## Verification

Without the fix the tests got `Hello<|marker|> a b`, 5 of 12 tokens with `length`, usage 5 for 8, and a resumable chat.
`engines/vllm_continuation_leaks_special_tokens`, `engines/llama_sampled_resumption_miscounts_limit`, `engines/llama_resumption_undercounts_usage` and
`engines/llama_resumption_ignores_reasoning_budget` pass, and so do their controls.
