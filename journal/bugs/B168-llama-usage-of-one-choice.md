# B168: An unstreamed llama-server response has the usage of only one choice

- **Status:** fixed
- **Found by:** a lead from independent testing of 141606f, confirmed on llama-server b9222
- **Tests:** `TestUnstreamedUsageOfLlamaServerCoversEveryChoice` in `internal/worker/engine/openai`
- **Changelog:** On llama-server, the usage of an unstreamed request with several choices or prompts covers all of them, in the response and in the usage record.
- **Upgrade step:** none
- **Cost:** Each choice of such a request has its own prefill, and over 4,096 choices in all prompts get status 400.

## Symptom

With `n: 3` and two prompts, a response of 12 tokens reported 2, and one prompt.

## Cause

The engine puts the choices of all its tasks into the first task's response, and keeps that task's usage. B82 had fixed only streams.

## Fix

The worker sends one request for each choice of each prompt, with the consecutive seeds that the engine would use, and joins the responses.
Tokenizing the choices' text would give other counts than the generated tokens, and logprobs omit partial characters and stop sequences.

A stream with `n_cmpl`, the engine's own name for `n`, counted its prompt once for each choice. It now counts once.

## Verification

The test compares the usage with that of a stream, and the choices with those of the bare engine. It failed without the split.
