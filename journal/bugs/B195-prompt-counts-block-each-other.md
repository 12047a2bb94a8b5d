# B195: Counts of canceled prompts can block each other until they time out

- **Status:** fixed
- **Found by:** one failure of `TestCanceledPromptsAreCountedByTheirWorkerUpToARateLimit`
- **Tests:** `TestIncompleteBodiesDelayNoOtherCount` in `internal/net/promptcount`
- **Changelog:** Several large prompts that are canceled together no longer lose their `prompt_tokens`.
- **Upgrade step:** none
- **Cost:** A worker holds the bodies of waiting counts, at most 48 MiB for each router.

## Symptom

All four counts of that test timed out together. 800 repetitions did not show it again, so the cause comes from reading.

## Cause

A handler took one of the worker's two turns before it read its body. The unread body of a waiting call can fill the HTTP/2 connection's window,
and the two calls that have the turns then never receive theirs.

## Fix

The handler reads the body first.

## Verification

In the test, two calls with incomplete bodies block a third without the fix.
