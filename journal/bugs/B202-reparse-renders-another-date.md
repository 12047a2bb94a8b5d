# B202: A resumed llama-server chat that reaches a marker after midnight gets another prompt

- **Status:** fixed
- **Found by:** independent testing of 70bb032
- **Tests:** `TestResumedChatIsNotParsedWithAnotherPrompt` in `internal/worker/engine/openai`
- **Changelog:** none: it completes the fix of B165.
- **Upgrade step:** none
- **Cost:** Such a stream ends with `not_resumable`, even after a migration.

## Symptom

A chat whose template has the date resumed before midnight, and began a thought after it. The rest came from a prompt with the new date.

## Cause

B165's fix sends the chat again, so the engine renders the template again. The prompt had been compared only at the resumption.

## Fix

Once the engine has answered with its header, and before any event is passed on, the worker renders the prompt once more and compares it. A comparison before the request would leave a gap.

## Verification

The test failed without the fix. `engines/llama_reparse_renders_another_date` passes, with the error event.
