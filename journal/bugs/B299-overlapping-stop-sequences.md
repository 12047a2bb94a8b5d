# B299: A resumed stream ends at another stop sequence than the engine's if one token completes two

- **Status:** fixed
- **Found by:** independent testing of fcc77582
- **Tests:** `TestResumptionRestoresTokensWithoutAnEvent` and `TestContinuationStopsInsideAnEventOfSeveralTokens` in `internal/worker/engine/openai`
- **Changelog:** A resumed or migrated stream with overlapping stop sequences ends where the uninterrupted one does.
- **Upgrade step:** none
- **Cost:** none

## Symptom

With `stop: ["User:", "\n### User:"]`, a resumed llama-server stream ended with `\n### `, which the uninterrupted one lacks.

## Cause

A continuation searches for the stop sequences itself. It cut the text at each in turn, so it missed one that began earlier and spanned the first cut. That is the rule of neither engine.

## Fix

Each engine has its own rule. For llama-server the sequence that begins first in the text applies, and for vLLM the first in the request that occurs.

## Verification

Both tests failed without the fix. On real nodes, 0 of 4 resumed llama-server streams differ, where 4 did, and the control passes. On vLLM without the plugin, 0 of 2 differ, where 2 did.
