# B133: A crash is blamed on a harmless suspect, which clears the real cause

- **Status:** fixed
- **Found by:** independent testing of 89b7e36
- **Tests:** `TestCrashHasOneCauseOnlyIfNoOtherBodyIsAsLikely` and `TestExclusiveTrialSharesItsEngineWithNoOtherTrial` in `internal/worker`
- **Changelog:** none: the fix of B34 caused it, and no release had it.
- **Upgrade step:** none
- **Cost:** in runs of the script, two bodies that crash engines at the same time cost two or three engines each, and a body that crashes them at varying times costs four. By design, a late crash on an engine that keeps getting new requests costs three.

## Symptom
With two crashing bodies, or one that crashed at varying times, one request cost seven or eight engines, and up to three harmless bodies were quarantined.

## Cause
A worker took the only suspect in its risk period for the cause, unless another request was under 1 s old. It then counted the crash against no other
request, so the real cause was retried without isolation, and the next harmless suspect took the blame. The quarantine also retracted the real cause's first crash.

## Fix
A second crash quarantines a body only if it repeats the age of the first within 250 ms and a tenth, and the engine has no other suspect and no request
that is at most twice as old. A third crash must only repeat the age. After three, a body shares its engine with no other suspect. The crash counts against all other
requests too, unless the body has failed two engines within a second of its arrival, and a quarantine retracts only the earlier crashes.

A harmless suspect can still be quarantined if a much older request, or a fault, ends its engine at the same age as the first time. Ruling that out needs an engine
without any other request, which a busy fleet does not have.

## Verification
Without the fix, the first test fails: it names a harmless trial as the cause beside one that is past its risk period. `api/crash_blames_harmless_trial` exits 0
in 2 of 2 runs, in 3 of 3 with `--two-bodies`, and with `--control`, where the body costs two engines. So do `api/innocent_requests_quarantined` and
`requests/harmless_requests_quarantined_with_crashing_one`, which still costs two.
