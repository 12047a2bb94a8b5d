# B252: vLLM without the plugin continues chats whose reasoning parser is not in the command

- **Status:** fixed
- **Found by:** a lead from independent testing, reproduced at ecccb426
- **Tests:** `TestVLLMWithoutThePluginContinuesNoChatWhoseParserIsInAFile` in `internal/worker/engine/openai`
- **Changelog:** none: it completes the fix of B165.
- **Upgrade step:** none
- **Cost:** Those chats do not resume or migrate.

## Symptom

With `reasoning-parser` in a `--config` file and without the plugin, the worker offered a chat for continuation as a completion, which puts a later thought into the content (B165).

## Cause

The worker looked for the parser only in its command and environment.

## Fix

It also reads the arguments and the configuration that vLLM logs at its start, which cover a file and a wrapper script. Without the plugin no endpoint reports the parser,
so one that is outside the command stays unknown if vLLM's log level hides both lines.

## Verification

The test fails without the fix. The leaked thought itself was shown only on llama-server.
