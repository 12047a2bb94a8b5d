# B175: A stream that crashes each engine after 16 tokens is never quarantined

- **Status:** fixed
- **Found by:** a lead from independent testing of 141606f, confirmed by a test
- **Tests:** `TestStreamThatCrashesEveryEngineAfterSomeTokensIsQuarantined` in `internal/router/dispatch`
- **Changelog:** A stream that keeps crashing engines a few tokens after it resumes is quarantined.
- **Upgrade step:** none
- **Cost:** A harmless stream that six crashes have interrupted remains a suspect until it ends.

## Symptom

One stream resumed after every crash, and could crash an engine for each 17 of its tokens.

## Cause

Sixteen tokens after a resumption cleared the suspect, however often that had happened.

## Fix

Progress clears only the first five crashes of a request. A harmless long stream can meet several crashes, which a lower limit would punish.

## Verification

The test fails without the fix.
