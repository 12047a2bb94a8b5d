# B89: max_completion_tokens in /v1/responses bypasses the token limit

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestTokenLimitAppliesWhateverTheBodySays` in `internal/worker/engine/openai`
- **Changelog:** `limits.max_tokens` and `max_output_tokens` bound every request to `/v1/responses` on llama-server.
- **Upgrade step:** none
- **Cost:** none

## Symptom

With `"max_completion_tokens": -1`, a response filled the whole context, although `limits.max_tokens` was 50.

## Cause

llama-server converts the body to a chat, in which that member has precedence. The router checks only `max_output_tokens` on this endpoint.

## Fix

The worker removes `max_completion_tokens` and `max_tokens`, which are not members of that API.

## Verification

Without the fix the engine got `max_completion_tokens` -1. `api/responses_exceed_token_limit` and its control pass.
