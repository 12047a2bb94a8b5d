# B174: `/v1/responses` with `n` above 1 fails on llama-server

- **Status:** fixed
- **Found by:** a lead from independent testing of 141606f, confirmed by a test
- **Tests:** `TestResponseOfLlamaServerIgnoresTheChoiceCount` in `internal/worker/engine/openai`
- **Changelog:** `/v1/responses` ignores `n` on llama-server too, instead of failing with 503.
- **Upgrade step:** none
- **Cost:** none

## Symptom

An unstreamed request failed on two workers, and its client got 503, which invites a retry.

## Cause

The Responses API has no `n`. llama-server converts the body to a chat, and then answers with something that is no response object.

## Fix

The worker removes `n` and `n_cmpl` from that endpoint, as it does the token limits of chats.

## Verification

The test fails without the fix.
