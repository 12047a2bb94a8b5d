# B185: A stream that crashes each engine some tokens after it resumes is never quarantined

- **Status:** fixed
- **Found by:** independent testing of dbf114e
- **Tests:** `TestStreamThatCrashesEveryEngineAfterSomeTokensIsQuarantined` in `internal/router/dispatch`
- **Changelog:** A stream that keeps crashing engines after it resumes is quarantined.
- **Upgrade step:** none
- **Cost:** A harmless stream is quarantined if four engines die while it is their only request.

## Symptom

An engine exited after 200 tokens of one request. That one stream crashed 15 engines, and completed.

## Cause

Sixteen tokens after a resumption cleared the suspect, however often that had happened.

## Fix

Progress clears the first five crashes of a request, and only the first two of which it was the only likely cause. The first limit is higher, because
a harmless long stream can meet several crashes. With it alone, the stream still cost seven engines.

## Verification

`engines/resuming_stream_crashes_every_engine` costs four engines. The test fails without the fix.
