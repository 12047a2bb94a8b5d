# B178: A body that was answered once is never quarantined

- **Status:** fixed
- **Found by:** independent testing of dbf114e
- **Tests:** `TestOnlyACommonBodyIsExcusedAndOnlyFromOneCrash` in `internal/router/dispatch`; `TestAnswerExcusesStallsButOnlyOneHang` in `internal/router/suspect`
- **Changelog:** A body that crashes or hangs engines is quarantined even if it has had an answer before.
- **Upgrade step:** none
- **Cost:** If two engines crash under a common body with no answer to it in between, the fleet runs one copy of it until the next answer.

## Symptom

A body that crashed only busy engines was answered once by the idle fleet. Five more copies then crashed 32 engines, and harmless requests were quarantined instead.

## Cause

A body that many clients send is open during most crashes, so an answer exempted it. The exemption had no limit.

## Fix

An answer excuses one crash or hang, and a crash only if the body has had four answers. A first version without the second condition
cost five engines in one of two runs: the first copy used its excuse, crashed two more engines, and was then answered by a restarted one.

## Verification

`api/answered_body_is_never_quarantined` cost two engines in 4 of 4 runs, like its control. Both tests fail without the fix.
