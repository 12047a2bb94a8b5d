# B360: An upgrade stops a fleet that serves DeepSeek-V4

- **Status:** fixed
- **Found by:** independent testing of 4536d6f7
- **Tests:** `TestLayersThatDifferByDesignPass` in `internal/model/integrity`; `TestFlagOverrulesASuspicionButNoDefect` in `internal/origin`; `TestNoGuessAboutAnArchitectureStopsAStoredVersion` and `TestCheckpointIsCheckedOnceForEachDigest` in `internal/worker/engine/openai`
- **Changelog:** DeepSeek-V4 pushes and starts. Only a certain defect, such as a truncated file, keeps a stored version from starting, and a worker checks each version once. `--accept-suspected-defects` overrules a push's guesses.
- **Upgrade step:** none
- **Cost:** none

## Symptom

A push refused a complete DeepSeek-V4, and upgraded workers refused to start the stored one.

## Cause

Its layer 2 routes by a table, `gate.tid2eid`, and has no `gate.bias`. The comparison of layers ignored tensors of unknown names, so that layer seemed to be layer 4 without its bias.
Workers repeated that guess before each start, and nothing overruled it.

## Fix

Findings are defects or suspicions. Comparisons of layers, the table of architectures, trailing zeros and an index entry without a tensor are suspicions, and only a push looks for them.
Two values of one tensor stay a defect, because workers would answer differently at one epoch. A worker remembers the digests that have passed until it restarts.

Tensors of unknown names now tell layers apart. Names are split without regular expressions.

## Verification

The rules ran on the published headers of a DeepSeek-V4-Flash with pruned experts (45,821 tensors). The old ones refuse it in 254 ms, and the new ones, with B362's, pass it in 81 ms.
They also pass ten published index files: four of Qwen3.5's architectures (three of them quantized), MedGemma, Phi-4-mini, SmolLM3, Devstral, MiMo and a speech model. An index has no types or shapes.
Of 40 random tensors removed one at a time, they find 40 in DeepSeek-V4, 36 to 40 in the unquantized models, and 25 to 30 in the quantized ones, whose scales need types.
No published header of an NVFP4 checkpoint was at hand.
