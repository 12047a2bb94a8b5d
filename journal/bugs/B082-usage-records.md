# B82: Usage records count one choice, omit a 404, and take a canceled upload for an invalid request

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestUsageCoversEveryChoice` in `internal/worker/engine`; `TestUnknownURLAndCanceledUploadHaveTheirUsageRecords` in `internal/router`
- **Changelog:** A usage record counts all choices of a llama-server stream, `unknown_url` has a record, and a canceled upload is `canceled`.
- **Upgrade step:** none
- **Cost:** none

## Symptom
A stream of four prompts on llama-server used 1,016 and 400 tokens, and its record had 254 and 100. A 404 with a valid key had no record, and uploads that
clients canceled were `invalid_request`.

## Cause
Each usage object replaced the previous one. The handler of unknown paths did not authenticate. Every failed read of a body was an invalid request.

## Fix
The worker sums the latest usage of each choice, unless the engine sends chunks with only usage, whose sum then counts. That also fits vLLM's running counts and total.
A first version counted the prompt once for each of its `n` choices, which `TestUsageCountsAPromptOnceForAllItsChoices` now rules out.
The 404 has its key. An upload that ends with a closed connection or a reset stream is recorded as `canceled`.

## Verification
Both tests fail without the fix. `api/usage_record_counts_last_choice` and its control exit 0.
