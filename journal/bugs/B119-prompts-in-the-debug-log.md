# B119: A worker's debug log can hold prompts

- **Status:** fixed
- **Found by:** a comparison of the documents of 141606f
- **Tests:** `TestDebugLogOfAServingEngineHasNoPrompt` in `internal/worker/engine/openai`
- **Changelog:** Once an engine serves, `log_level: debug` logs only the types of its exceptions, so no log has a prompt.
- **Upgrade step:** To keep a serving engine's full output, redirect it to a file in a wrapper of the engine's command.
- **Cost:** none

## Symptom

docs/api.md says that prompts and engines' error messages are never logged. At `log_level: debug` a worker logged all of its engine's output, which can hold both.

## Cause

The output was redacted for errors, and not for the log.

## Fix

From the first request on, the log gets the same redaction.

## Verification

The test found the prompt in the log without the fix. The bug had no script.
