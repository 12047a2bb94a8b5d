# B236: A resumed llama-server stream keeps its response at a context shift

- **Status:** fixed
- **Found by:** independent testing of ecccb426
- **Tests:** `TestContinuationKeepsOnlyThePromptAtAContextShift` in `internal/worker/engine/openai`
- **Changelog:** With `--context-shift --keep -1`, a resumed or migrated llama-server stream equals an uninterrupted one.
- **Upgrade step:** none
- **Cost:** none

## Symptom

A stream that resumed and then outgrew its slot differed from the bare engine's from the shift onward, without an error.

## Cause

`--keep -1` keeps the whole prompt, and the prompt of a continuation has the response so far.

## Fix

If the server reports a negative `n_keep`, a continuation sends the length of the client's prompt. After a shift the engine rejects the prompt of a continuation, which is an explicit error.

## Verification

The test fails without the fix. On real nodes 0 of 4 interrupted streams differ, where all did.
