# B451: One worker repeats the confirmation of a stale swap without end

- **Status:** fixed
- **Found by:** independent testing of the reference table, before its release
- **Tests:** `TestSitesOfOneWorkerTakeTurnsToConfirmAStaleSwap` in `test/worker`
- **Changelog:** none; no release had the bug.
- **Upgrade step:** none
- **Cost:** none

## Symptom

On 3 sites of one worker, with the defect `stale_swap`, one worker swapped and restarted every 13 s. The rollout neither ended nor reported a stall.

## Cause

A ban needs two machines. After its start, the only spare worker returned to the old version, so that the next site could try the release. The planner then needed
a worker to confirm, and took the one that served nothing, which was the same.

## Fix

A worker that has both swapped to the version and started it is no candidate for its confirmation.

## Verification

Without `hasVoted`, the test's rollout does not end.
