# B274: An engine whose corrupt parameter gives NaN logprobs is never compared

- **Status:** fixed
- **Found by:** independent testing of 1b5eb87c
- **Tests:** `TestFreshVLLMWithACorruptParameterNeverServes` in `test/engines`
- **Changelog:** none: it completes the fix of B125.
- **Upgrade step:** none
- **Cost:** none

## Symptom

One flipped bit made a norm's weight infinite on one of three workers. It became ready, and a third of the chats got an empty answer with status 200.

## Cause

vLLM fails a request whose logprobs are NaN. The fingerprint then had no parameter digest either, and an engine without one is not compared.

## Fix

The worker asks for the digests whether or not the logprobs have failed, and compares them. An engine that gives no digest at all still serves, and does not swap.

## Verification

On real nodes, 0 of 60 answers are wrong, where 19 and 22 were. The test makes one value infinite at its second restart. Without the fix it fails there, because that start is not rejected.
