# B302: A migrated llama-server chat pauses for over 300 ms at a marker

- **Status:** open
- **Found by:** a review of fcc7758
- **Tests:** `TestMigratedChatDecodesNoTokenAgainAtAMarker` in `internal/worker/engine/openai` (expected failure)
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** none
- **Known issue:** If a migrated llama-server chat later reaches a token that its parser may act on, such as the start of a thought, it pauses for as long as its earlier tokens took, which can exceed 300 ms.

## Symptom

A chat migrated after 30 of its 40 tokens, and had a control token two later. The new engine decoded 50 tokens instead of 10, and the answer was right. At 20 tokens a second, decoding 30 again takes 1.5 s.

## Cause

The fix of [B165](B165-continuation-bypasses-chat-parser.md) replaced a wrong answer by this pause. llama-server's chat parser sees only tokens that its request has decoded, and only the endpoint without a parser takes token IDs.

## Fix

None was built. No reserve can hide the pause, because a marker can come at any time after the old worker has let go of the stream.
Refusing to migrate chats whose template has markers would keep the bound, but covers nearly all models, so that every drain would wait for its longest chat.

## Verification

The test counts the tokens that a real llama-server decodes. Its model is too fast to show the pause itself, so the duration above is computed.
