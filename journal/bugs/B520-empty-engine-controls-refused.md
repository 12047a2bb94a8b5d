# B520: Empty or null engine controls get a 400

- **Status:** fixed
- **Found by:** a review of [B343](B343-client-controls-the-engine.md)'s fix
- **Tests:** `TestClientsCannotControlAnEngine` in `internal/net/openaiwire`
- **Changelog:** none; no release has the bug
- **Cost:** none

## Symptom

`kv_transfer_params: {}`, `logits_processors: [ ]` and a content part with `image_embeds: null` were refused, although an engine ignores them.

## Cause

The router compared the value's text with `[]`, and asked only whether a part has the member.

## Fix

An object or array without elements is unset. Every member of a part whose name ends in `_embeds` is examined, so a null one hides no other.

## Verification

The test fails without the fix.
