# B298: A site whose engines die together quarantines harmless streams

- **Status:** fixed
- **Found by:** a review of fcc7758
- **Tests:** `TestTrialIsNotBlamedForAnEngineThatDiedBeforeIt` in `internal/worker`
- **Changelog:** When several engines die at once, their streams resume elsewhere instead of ending with `request_quarantined`.
- **Upgrade step:** none
- **Cost:** The retry of a suspect waits for one health check of its engine, for at most 5 s.

## Symptom

All four llama-server engines of a site were killed at once, 12 times, while another site was idle. Of 42 streams, 10 ended with `request_quarantined`, which refuses their bodies for 24 h.

## Cause

A stream resumed within milliseconds on a worker that had not yet seen its own engine die. The kernel still accepted the connection, so that worker reported a crash
with one likely cause, and it was the body's second. [B207](B207-engines-that-die-together.md) covered only bodies that had had an answer.

## Fix

A worker sends a suspect to its engine only after a health check. If that fails, it refuses the request, and the router tries another worker. A request that waits for the check is no suspect of a crash or a stall.

A delay before each resumption was rejected, because it must guess how long an engine takes to exit. An engine that dies after the check, before the stream has 16 more tokens, still counts against it.

## Verification

The test fails without the fix. With it, all 42 streams of the same run resumed, as they did without it if only one engine was killed.
