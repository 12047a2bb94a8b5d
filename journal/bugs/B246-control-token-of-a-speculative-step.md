# B246: With a draft model, a migrated llama-server chat fails at a control token

- **Status:** fixed
- **Found by:** independent testing of ecccb426
- **Tests:** `TestResumedChatPassesAControlTokenOfASpeculativeStep` in `internal/worker/engine/openai`
- **Changelog:** A resumed or migrated chat passes a control token on a llama-server with speculative decoding.
- **Upgrade step:** none
- **Cost:** none

## Symptom

A drain migrated a chat, which ended with `not_resumable` at a control token 3,000 tokens later.

## Cause

The server reports no ID for the tokens of a speculative step, and a control token has no text. The grammar that repeats the response for the parser (B165) could not name it.

## Fix

The grammar ends before that token. The client has nothing of it, so the engine selects it again, or at a higher temperature samples that position again.

Refusing to migrate on such a server would have left its resumptions failing, and made drains wait.

## Verification

The test fails without the fix. On real nodes 4 of 4 migrated streams equal the bare engine's, where all failed.
