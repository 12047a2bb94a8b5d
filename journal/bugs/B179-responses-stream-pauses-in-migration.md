# B179: A stream of `/v1/responses` on vLLM is silent for its whole migration

- **Status:** fixed
- **Found by:** independent testing of dbf114e
- **Tests:** `TestEventsThatTravelAsTemplatesArePacedLikeText` in `internal/router/pacing`
- **Changelog:** A migrating stream of `/v1/responses` pauses for at most 300 ms, like a chat.
- **Upgrade step:** none
- **Cost:** none

## Symptom

With a prompt of 3,500 tokens, the stream paused for 2.5-3.8 s when its worker was drained.

## Cause

The reserve released only records with text. That endpoint's events travel as the template of a record without text.

## Fix

A record that follows a template of whole events counts as well.

## Verification

`engines/responses_stream_pauses_during_migration` passes on vLLM, with pauses of 0.3 s. The test fails without the fix.
