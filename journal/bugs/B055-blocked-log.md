# B55: A blocked log hangs a router's requests

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestNodeLogsAndExitsWhileItsLogReaderIsStopped` and `TestBlockedLogDropsLinesAndReportsTheirCount` in `internal/node/launch`
- **Changelog:** A node of any role keeps working while its standard error is blocked.
- **Upgrade step:** none
- **Cost:** Up to 8 MiB of memory while the log is blocked. Lines beyond the queue are lost, and so are those still queued at a crash.

## Symptom

When the reader of a router's log stopped, its lease lapsed and clients got no response, not even 503. A worker in that state kept reporting a dead
engine as ready, and the gate counted it (B31).

## Cause

Every role wrote its log synchronously, on the paths of renewals, responses and reports.

## Fix

A node's log goes through a queue of 4 MiB. Lines that do not fit are dropped, and a warning gives their count once the reader resumes. At its exit a
node waits up to 1 s for the queue.

## Verification

Without the fix the first test's node hung. `dependencies/blocked_log_hangs_requests`, `dependencies/blocked_log_passes_gate` and their controls pass.
