# B820: Requests that start during an early activation wait or fail needlessly

- **Status:** fixed
- **Found by:** independent testing of the starts during a pause, before their release
- **Tests:** `TestPausedRequestDoesNotStartOnAStalledWorker`, `TestEngineErrorDuringAPauseIsRetriedAfterTheActivation`, `TestCanceledActivationRestartsARequestWithoutOutput` and `TestAttemptThatBeganInAPauseDoesNotLengthenTheWaitAfterIt` in `internal/router`
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** A paused request no longer starts on a saturated worker. It waits for the activation, as it did before those starts.

## Symptom

1. A request that arrived during the pause went to a stalled, silent or ejected worker, although another site was idle.
2. After an engine's 5xx, the client got that error, although another site could have answered.
3. After a canceled activation, an unstreamed request ran to its end on the new version, and then again on the old one.
4. If an attempt that began in the pause failed after 8 s, its request waited 10 s for a slot, with a timeout of 2 s.

No promise was broken.

## Cause

The start only excluded other sites, so the scheduler went on to its last resort (1), and the retry found no second engine (2). Only the hold, which begins
at the first output, noticed a cancellation (3). The stream counted as paused until its first token, so the whole attempt was added to its budget (4).

## Fix

A paused request starts only on a healthy worker that is not saturated, and only if no attempt of it has failed. The sweep of the streams restarts an attempt
without output once the router admits an earlier epoch. An attempt ends the stream's pause.

## Verification

The four tests fail on the code before the fix.
