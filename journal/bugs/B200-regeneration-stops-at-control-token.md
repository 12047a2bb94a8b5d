# B200: A resumed quantized llama-server chat differs after a control token

- **Status:** fixed
- **Found by:** independent testing of 70bb032
- **Tests:** `TestRegenerationPassesControlTokens` in `internal/worker/engine/openai`
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** none

## Symptom

With Q8_0 weights, a greedy chat that had a control token before its interruption continued with other words than the bare engine's, in 12 of 12 streams.

## Cause

B110's fix compared the decoded completion with the chat's text. A control token has no text in a completion, so the worker took the engine for one that does not
repeat itself, and continued from a prefill.

## Fix

The worker compares the completion's events with the checkpoint's tokens.

## Verification

The test failed without the fix. `engines/llama_regeneration_stops_at_control_token` passes without an error, also with `--shown` and with `--hidden`.
