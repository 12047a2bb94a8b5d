# B247: With `--special`, a resumed llama-server chat lacks its end token

- **Status:** fixed
- **Found by:** independent testing of ecccb426
- **Tests:** `TestLlamaServerThatShowsItsEndTokenContinuesNoStream` in `internal/worker/engine/openai`
- **Changelog:** The streams of a llama-server with `--special` no longer resume or migrate, because they could end differently.
- **Upgrade step:** none
- **Cost:** Such a stream ends with `not_resumable` if its worker fails. Each start of llama-server has two more short requests.

## Symptom

The bare engine's content ended with `<|im_end|>`. A resumed chat lacked it, without an error.

## Cause

The continuation took the token that ends a response for one without text.

## Fix

The worker forces the end token at each start, and continues no stream of a server that sends its text.

The first attempt gave that token to the engine's parser. It then reached the checkpoint, as it does in an uninterrupted stream, and a resumption from there went past the end.

## Verification

The test fails without the fix. On real nodes each interrupted stream ends with the error event, and uninterrupted ones equal the bare engine's.
