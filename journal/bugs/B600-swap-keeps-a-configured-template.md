# B600: A swap keeps the template that a wrapper script has named

- **Status:** fixed
- **Found by:** a template fix and its rollback in a fleet of two workers on vLLM, compared with fresh starts
- **Tests:** `TestVLLMWhoseWrapperScriptNamesTheTemplateCannotSwapIt` in `internal/worker/engine/openai`; `TestEngineWithAFixedTemplateSwapsOnlyToVersionsWithThatTemplate` in `internal/worker`
- **Changelog:** none, because no release swapped templates
- **Cost:** two more requests at each start, which generate nothing. An engine with `--chat-template` starts again for other generation defaults too.

## Symptom

The command was a script that ran `vllm serve "$@" --chat-template "$1/chat_template.jinja"`. After `rollout undo`, one worker answered with the template of the
version that had been rolled back, under the other version's label. No check failed.

## Cause

The profile keeps a template only if the command names its file, and cannot see into a script. The plugin expected whichever template the server had been configured with, which
is the copy from its start. A fingerprint renders no template.

An engine that the plugin did find unable to swap a template, as with a processor, only logged a warning. It still reported that it would swap, so a
rollback would have been planned in one step, in which every swap fails and every engine starts.

## Fix

At each start the plugin puts a trial template and trial defaults in place, follows two requests to the engine's input, and restores the originals. If the trial has no effect, the engine's
scope has the profile with the template and the defaults, which is that of 4536d6f7. A reference engine has the same test, so that it has the same scope.

## Verification

Both tests fail without the fix. In the same fleet, the fix and its rollback now start engines, and every response has its version's template.
