# B110: A resumed stream can differ with llama-server's default cache

- **Status:** partly fixed
- **Found by:** an intermittent test failure; see [test-review.md](../test-review.md)
- **Tests:** `TestResumptionWithLlamaServersDefaultCache` in `internal/worker/engine/openai`
- **Changelog:** The documented llama-server command has the options that make a resumed stream equal an uninterrupted one.
- **Upgrade step:** Add `--cache-type-k f32 --cache-type-v f32 --flash-attn off` if resumed streams must equal uninterrupted ones.
- **Cost:** Twice the KV cache's memory, for those who use the documented command.
- **Known issue:** Without the three documented options, a llama-server stream that resumes or migrates at temperature 0 can continue with the other of two nearly tied tokens.

## Symptom

With the default F16 cache, 6 of 40 responses of 400 tokens at temperature 0 differed from the uninterrupted one after a resumption at token 100. The
documented command had that cache, and no test ran it.

## Cause

The engine rounds differently when it prefills tokens than when it decodes them, and so can choose the other of two nearly tied tokens.

## Fix

The documented command now has an F32 cache and no flash attention. The test runs the default cache again: length and usage must be exact, and equal
text is an expected failure.

The worker does not set those options itself. They double the cache's memory, and a quantized cache needs flash attention, so running deployments
could fail to start. Generating the whole response again would take as long as it took the first time, so no migration would catch up.

## Verification

The test finds a differing response within its first prompts. With the documented options,
`TestContinuationEqualsTheUninterruptedResponseOnRealServers` requires equal text.
