# B110: A resumed stream can differ with llama-server's default cache

- **Status:** fixed
- **Found by:** an intermittent test failure; see [test-review.md](../test-review.md)
- **Tests:** `TestResumptionIsExactAlthoughLlamaServersPrefillRoundsDifferently`, `TestStreamThatMustBeDecodedAgainDoesNotMigrate`, `TestStreamResumesFromItsTokensIfTheEngineDoesNotRepeatThem` and `TestRegenerationKeepsStopSequencesAndHiddenTokens` in `internal/worker/engine/openai`, `TestWorkerOfAnotherSiteLearnsThatItsRequestIsAMigration` in `internal/router/dispatch`
- **Changelog:** A llama-server stream that resumes at temperature 0 equals the uninterrupted one, also with the default cache and with quantized weights.
- **Upgrade step:** none
- **Cost:** Unless llama-server has F32 weights and an F32 cache, its streams at temperature 0 do not migrate and use no prompt cache, and a resumption pauses for as long as the response has taken so far. Each start prefills two short prompts and decodes 16 tokens.

## Symptom

With the default F16 cache, 6 of 40 responses of 400 tokens at temperature 0 differed from the uninterrupted one after a resumption at token 100.

## Cause

The engine rounds differently when it prefills tokens than when it decodes them, and so can choose the other of two nearly tied tokens.

## Fix

The first attempt put an F32 cache without flash attention into the documented command, and the second idea was to make those options the worker's defaults. Both
work only for the tests' F32 weights. The table counts responses of 400 tokens, out of 16, that differed from the bare server's first one:

| Weights | Cache | Logprobs, prefill against decoding | 100 tokens prefilled | Decoded again | Uninterrupted, beside three others |
| --- | --- | --- | --- | --- | --- |
| F32 | F32 | 1e-6 | 0 | 0 | 0 |
| F32 | Default | 1e-3 | 1 | 0 | 0 |
| F16 | F32 | 1e-3 | 6 | 0 | 0 |
| Q8_0 | F32 | 2e-2 | 16 | 0 | 0 |
| Q4_0 | F32 | 1e-2 | 16 | 0 | 0 |
| Q4_0 | Default | 2e-2 | 16 | 0 | 4 |

So the worker measures the third column at each start. Above 1e-5, a greedy stream resumes by decoding from the prompt, and the worker drops the text that the
client has. No migration could catch up in that way, so the worker refuses one, and routers treat the stream like others that cannot migrate. The first version let the first attempt use the prompt cache, and its test did not: 4 of the original test's 100 prompts still differed. A cached
prefix rounds by the requests that computed it, so such streams now always prefill their whole prompt. A router now passes
`is_migration` on from another site to its worker.

If the engine does not repeat the client's tokens, the request has no single uninterrupted response, as in the last column. The stream then continues from a
prefill of its tokens. An error would cost the client its response and protect nothing.

## Verification

With `needsRegeneration` always false, the first test failed for both the default cache and Q8_0, and the second failed too. The router's test failed without its change.
