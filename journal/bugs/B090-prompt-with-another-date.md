# B90: A resumed chat continues from a prompt with another date

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestChatResumesOnlyWithTheDateOfItsPromptOnRealServers` and `TestEnginesOfAllSitesHaveOneTimeZone` in `internal/worker/engine/openai`
- **Changelog:** A chat no longer resumes or migrates onto a prompt that its template has rendered differently, and engines run with `TZ=UTC`.
- **Upgrade step:** To keep a local date in chat templates, set the same `TZ` in `engine.openai.environment` on all workers.
- **Cost:** With the date in the template, a chat that is open at midnight UTC cannot resume or migrate afterward. With the time of day in it, few can. On llama-server such a template adds two short requests before each streamed chat.

## Symptom

With `strftime_now` in the chat template, a stream that resumed in another time zone, or after midnight, continued with a text that neither worker
would have produced.

## Cause

The next worker renders the prompt again, and nothing compared it with the first. Engines also inherited each machine's time zone.

## Fix

The first record of a chat has the CRC-32 of the prompt's token IDs, and a continuation or a replay refuses another. vLLM reports the prompt in its
events. For llama-server the worker renders it first, if the template names the time.

Workers of 141606f read the new mark as an invalid checksum of the events, which the valid one after it replaces, so they still continue such streams,
unchecked.
Those of d2754fa refuse them, so during that upgrade a marked chat cannot move from an upgraded worker to one of them.

## Verification

Without the fix the first test resumed with another prompt, and the second got +0900. `engines/resumption_renders_another_date` passes, also with
`--vllm`, and so does its control.
