# B165: A resumed llama-server chat bypasses the chat parser

- **Status:** fixed
- **Found by:** independent testing of dbf114e
- **Tests:** `TestResumedChatKeepsLlamaServersParser`, `TestResumedChatEndsAtItsStopToken` and `TestVLLMWithoutThePluginContinuesNoChatThatHasAReasoningParser` in `internal/worker/engine/openai`
- **Changelog:** A resumed or migrated llama-server chat keeps a later thought out of its content, and keeps the control tokens that its parser shows.
- **Upgrade step:** none
- **Cost:** At such a token the chat pauses while the engine decodes the response so far again. On vLLM with a reasoning parser and without the plugin, chats no longer resume or migrate.

## Symptom

A chat that had only text when it moved later began a thought in Gemma 4's format. The thought arrived in `content`, with its markers. A `[THINK]` that the
chat endpoint shows was missing. Each stream ended normally.

## Cause

A chat continues on `/v1/completions`, the only endpoint that takes token IDs. That has no chat parser. Only the events before the interruption decided whether a stream could resume.

## Fix

The continuation stops at a marker: a token without text, one like `<|channel>` or `[THINK]`, or a tag that the chat template has. Unless that token ends the response, the worker sends
the client's own chat again, with a grammar that forces all tokens so far, and drops the text that the client has. The engine's parser then sees the whole response.

An error at the marker would have let a migration fail a stream. Refusing to migrate any chat whose model has markers would have covered nearly all models. The
engine does not report its parser's tokens, except at debug verbosity, so the markers are recognized by their form. One too many costs only the pause.

vLLM has no such grammar without the plugin, so its chats do not continue if the command names a reasoning parser.

## Verification

Without the watcher, the first test had the thought in its content. `engines/llama_continuation_bypasses_chat_parser` passes, also with `--migrate` and with `--preserved-token`.
