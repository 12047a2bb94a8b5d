# B45: An engine that hangs under unstreamed requests never restarts

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestSpinningEngineWithOnlyUnstreamedRequestsIsRestarted` and `TestUnresponsiveServerIsRestartedWhileItsUnstreamedRequestIsOpen` in `internal/worker/engine/health`
- **Changelog:** An engine that spins restarts after `busy_timeout` even if all its requests are unstreamed.
- **Upgrade step:** none
- **Cost:** An engine that spins, passes its health check, and has an earlier unstreamed request looks like one that decodes. It restarts `busy_timeout` after that request ends, which `stream_timeout` bounds.

## Symptom

One request kept vLLM's API server in a loop. As long as clients kept sending unstreamed requests, none was answered, and the engine never restarted.

## Cause

`busy_timeout` did not apply while any unstreamed request, and no stream, was open. New requests kept that true.

## Fix

Only an unstreamed request that preceded the worker's unanswered probe can be what the probe waits for, so later ones excuse nothing. No request
excuses the silence while the health check fails, or while a stream that has had a token is silent too.

## Verification

Without the fix neither test's engine was restarted. `engines/hung_engine_with_unstreamed_traffic_never_restarts` and its control pass.
