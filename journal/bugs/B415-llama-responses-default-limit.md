# B415: `/v1/responses` ignores llama-server's default token limit

- **Status:** fixed
- **Found by:** independent testing of 4536d6f7
- **Tests:** `TestResponsesOnLlamaKeepTheLowerOfTheServersDefaultAndTheFleetsLimit` in `internal/worker/engine/openai`
- **Changelog:** On llama-server, `--n-predict` also applies to `/v1/responses`.
- **Upgrade step:** none
- **Cost:** none

## Symptom

With `--n-predict 50`, a response without `max_output_tokens` ran on to `limits.max_tokens` or the end of the context.

## Cause

The worker assumed that no engine has a default on that endpoint, as is true of vLLM, and sent the fleet's limit, which replaced the default.

## Fix

llama-server converts the body to a chat, so the default of chats applies.

## Verification

The test fails without the fix. `reports/llama_responses_ignore_default_limit` passes.
