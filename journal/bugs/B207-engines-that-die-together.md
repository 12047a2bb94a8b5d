# B207: Engines that die together quarantine a harmless body that has had answers

- **Status:** fixed
- **Found by:** independent testing of 70bb032
- **Tests:** `TestEnginesThatDieTogetherQuarantineNoAnsweredBody` in `internal/router/dispatch`; `TestAnswerExcusesStallsButOnlyOneHang` in `internal/router/suspect`
- **Changelog:** none: the fix of B178 caused it, and no release had it.
- **Upgrade step:** none
- **Cost:** none

## Symptom

Clients repeated one body, and three engines that had only that body were killed at once. It was then refused for 24 h.

## Cause

An answer excused one crash. The other two counted, although their copies had started before the first.

## Fix

For a body that has had an answer, every crash or hang before its trial is ambiguous. Only a failure of the trial quarantines it.

## Verification

`api/common_body_quarantined_by_unrelated_crashes` passes, also with `--small`, and B178's script still costs two engines. Both tests fail without the fix.
