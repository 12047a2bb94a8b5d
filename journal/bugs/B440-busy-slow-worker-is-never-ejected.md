# B440: A slow worker with a high request rate is never ejected

- **Status:** fixed
- **Found by:** independent testing of the fix of B400, before its release
- **Tests:** `TestWorkerOnProbationGetsOnlyWhatTheOthersCannotTake` in `internal/router/dispatch`; `TestLongPrefillCausesProbationButNoEjection` and `TestBaselineBoundsAWorkerThatHasAlwaysHadMoreLoad` in `internal/router/balance`; `TestStepsOfALongPrefillHaveAnInfinitePrefillSize` in `internal/worker/pace`
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** A healthy worker whose prefills have slowed its streams for about 4 s gets no new request until they end, if another worker has a slot.

## Symptom

At 15-40 requests a second for each worker, or with long prompts or mixed traffic, a worker that was 4 times slower kept getting requests. 4536d6f7 ejected it within 2-3 s.

## Cause

The slow engine always had a prompt in prefill, so its worker sent no pace, or only paces that its load explained.

## Fix

A worker also reports the steps with a long prefill. Those never eject it, but put it on [probation](../ejection.md#probation), so that its prefills end.

## Verification

Without probation, the first test's requests reach the slow worker. The journal entry has the times on real processes.
