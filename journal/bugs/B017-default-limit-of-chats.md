# B17: Newer vLLM truncates migrated chats

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestChatsDoNotTakeTheDefaultLimitOfCompletions` in `internal/worker/engine/openai`
- **Changelog:** On a vLLM that reads a completion's null `max_tokens` as 16, chats keep their full length when they migrate, and `limits.max_tokens` applies to them.
- **Upgrade step:** none
- **Cost:** Two more rejected requests at each start of vLLM.

## Symptom

A chat without `max_tokens` ended early with `length` and `[DONE]` after a migration. Uninterrupted, it exceeded `limits.max_tokens`.

## Cause

The worker learned the engine's default limit from a completion with a null `max_tokens`, and applied it to chats. Newer vLLM answers 16 there.

## Fix

The worker asks each endpoint for its own default. For chats it sends two prompts of different lengths: equal limits are a default, and different ones
are the rest of the context. If the server does not answer those, as for a base model, chats get `limits.max_tokens`, and continue only through the
plugin's replay.

## Verification

Without the fix the test got a limit of 16 for 100. `dependencies/newer_vllm_truncates_resumed_chats` and its control pass. It runs vLLM 0.10.2 with
the newer rule added; no newer vLLM was run.
