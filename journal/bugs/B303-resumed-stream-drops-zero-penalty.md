# B303: A resumed llama-server stream drops a penalty of 0

- **Status:** fixed
- **Found by:** independent testing of fcc77582
- **Tests:** `TestContinuationKeepsAPenaltyOfZero` in `internal/worker/engine/openai`
- **Changelog:** A resumed or migrated stream keeps its `presence_penalty` or `frequency_penalty` of 0 if llama-server has another default.
- **Upgrade step:** none
- **Cost:** none

## Symptom

With `--presence-penalty 1.5` and a request that turned it off, the rest of a resumed answer differed from the uninterrupted one.

## Cause

A penalty of 0 counted as the engine's default, so the continuation omitted it.

## Fix

The continuation, and the request that restores unreported tokens, pass both penalties on.

## Verification

The test failed without the fix. On real nodes, 0 of 4 resumed streams differ, where 4 did, and the control passes.
