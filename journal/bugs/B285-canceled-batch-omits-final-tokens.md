# B285: The usage record of a canceled vLLM stream omits the last tokens of finished choices

- **Status:** fixed
- **Found by:** independent testing of fcc77582
- **Tests:** `TestOutputsCountTheTokensOfFinishedChoices` in `internal/worker/engine`
- **Changelog:** The usage record of a canceled stream with several choices counts the tokens in the last chunk of each finished choice.
- **Upgrade step:** none
- **Cost:** none

## Symptom

A client read 200 tokens of a batch with `max_tokens` 2, and canceled it. The record had 104.

## Cause

The worker withholds a chunk with a `finish_reason` until the next one, and then counted only the tokens of that next chunk.

## Fix

Each withheld choice with text or a tool call counts as one token. With a running usage, the count is its growth since the last chunk that was sent.

## Verification

The test failed without the fix. On real nodes, 0 of 6 records are too low, where 6 were.
