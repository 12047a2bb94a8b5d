# B363: A push registers an architecture that has no weights yet

- **Status:** fixed
- **Found by:** independent testing of 4536d6f7
- **Tests:** `TestArchitectureWithoutWeightsIsSuspected` and `TestWeightsOfAnyFormatPass` in `internal/model/integrity`
- **Changelog:** A push refuses a `config.json` that names an architecture and has no weights beside it, so an early push does not use up the name.
- **Upgrade step:** none
- **Cost:** none

## Symptom

A pipeline pushed a checkpoint that had only its `config.json`. The complete one could not use that name.

## Cause

Every check started from a weights file.

## Fix

Any architecture counts, listed or not. A file may be weights unless it is empty, text, an image, a tokenizer, a trainer's state or a tensor file without tensors.
It belongs to the nearest directory above it with a `config.json`. A subdirectory that repeats the top level's architecture needs no weights, because a download of `*.json` and `*.safetensors` leaves an `onnx/config.json`. A listed architecture that has no layer is refused too.

## Verification

At 4536d6f7 the push of a lone `config.json` succeeds.
