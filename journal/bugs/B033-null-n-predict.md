# B33: A null n_predict removes the client's max_tokens

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestTokenLimitAppliesWhateverTheBodySays` in `internal/worker/engine/openai`
- **Changelog:** `"n_predict": null` and `"max_tokens": 0.0` no longer raise a request's token limit to `limits.max_tokens`.
- **Upgrade step:** none
- **Cost:** none

## Symptom

A request with `max_tokens` 5 and a null `n_predict` got the whole context from llama-server. One with `echo` and `"max_tokens": 0.0` got
`limits.max_tokens`.

## Cause

The worker replaced every `n_predict` that was not a valid number with the fleet's limit, although llama-server ignores one of another type. It
recognized a `max_tokens` of 0 by its text.

## Fix

An `n_predict` that is not a number is removed, so `max_tokens` applies. Any numeric `max_tokens` is the client's own limit.

## Verification

Without the fix the engine got `n_predict` 100 beside `max_tokens`. `api/null_n_predict_removes_max_tokens` and its control pass.
