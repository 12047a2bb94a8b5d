# B344: A stream with a `seed` changes when it migrates or resumes

- **Status:** fixed
- **Found by:** a review of 4536d6f7
- **Tests:** `TestContinuationEqualsTheUninterruptedResponseOnRealServers`, `TestLlamaServerWithADefaultSeedResumesOnlyGreedyStreams`, `TestOnlyExactContinuationsAreAttempted` and `TestReplayIsPredictedFromTheRequest` in `internal/worker/engine/openai`
- **Changelog:** A stream that samples with a `seed`, its own or llama-server's `--seed`, stays on its worker, so its output is that of the seed.
- **Upgrade step:** none
- **Cost:** A rollout waits for such a stream, and the loss of its worker ends it with `not_resumable`. Greedy streams with a seed still move.

## Symptom

The rest of the response differed from that of an uninterrupted request with the same seed.

## Cause

The new engine seeded its random number generator again, and no checkpoint has that generator's state.

## Fix

Such a stream is not resumable. Advancing the generator would depend on how many numbers each sampler kernel draws, which differs between devices and versions.

## Verification

The second test fails without the fix.
