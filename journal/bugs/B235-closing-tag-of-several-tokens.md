# B235: A resumed llama-server chat shows a closing tag of several tokens

- **Status:** fixed
- **Found by:** independent testing of ecccb426
- **Tests:** `TestResumedChatHidesAClosingTagOfSeveralTokens` in `internal/worker/engine/openai`
- **Changelog:** A resumed or migrated llama-server chat hides the text that closes an assistant's content, such as `</response>`, however many tokens spell it.
- **Upgrade step:** none
- **Cost:** Such a chat withholds text that could begin a tag of its template. At a whole tag, or if it ends inside one, it pauses while the engine decodes the response again.

## Symptom

With a template that wraps the content, a resumed chat ended with `</response>`, which the engine's parser removes. There was no error.

## Cause

The fix of B165 compared each token alone with the forms of a marker.

## Fix

The continuation also searches its text. The markers are the template's tags, and the start of whatever the server renders after an assistant's content, which covers
a wrapper such as `[END ANSWER]`. Text that could begin one is withheld. A whole marker, or an end inside one, sends the chat to the engine's parser.

Doing so at a marker's first character would have decoded nearly every answer with a `<` twice.

## Verification

The test fails without the fix, and its second template fails with only the tags as markers. On real nodes, 0 of 4 killed and 0 of 4 drained streams differ from the bare engine's,
where all did. Only generated models have run this.
