# B170: After a router's pause, the gate counts workers that have been silent for over 5 s

- **Status:** fixed
- **Found by:** independent testing of dbf114e
- **Tests:** `TestBytesThatAreReadAfterOwnPauseAreAsOldAsThePause` in `internal/net/streamlink`
- **Changelog:** A router that resumes after a pause no longer reports workers that stopped during it.
- **Upgrade step:** none
- **Cost:** After a pause of 2 s or more, a router's report omits each worker for 0.5-1.5 s.

## Symptom

A site's router was paused, and its workers 0.6 s later. When the router resumed after 7 s, a rollout committed with that site fully verified.

## Cause

A report lists the workers from which the router has read in the last 2 s. After the pause, it read the heartbeats that had waited in its sockets.

## Fix

Bytes that are read within 500 ms of the process's own stall count as sent at the start of that stall.

## Verification

`rollouts/paused_router_reports_silent_workers` passes. The test fails without the fix.
