# B902: After a gap in the reports or a slow commit, a successor takes a dead worker's entry

- **Status:** fixed
- **Found by:** a test on real processes, and a review for the slow commit
- **Tests:** `TestSuccessorKeepsADeadWorkerInTheGateAfterAGapInTheReports` and `TestSuccessorKeepsADeadWorkerInTheGateIfItsJoinCommitsSlowly` in `internal/control/leader`
- **Changelog:** none, because no release has the bug
- **Upgrade step:** none
- **Cost:** none

## Symptom

One ephemeral worker died, another stopped cleanly, and the site's routers restarted. When the successor was ready, the site's total fell from 64 to 48, as in [B651](B651-restart-takes-a-dead-workers-entry.md).

## Cause

The time of a death was the start of the worker's absence, which begins again after any gap in the reports. The death then seemed later than the clean stop.

The leader also proposed a join again after 2 s without its commit. The first proposal had used the clean stop, so the second took the death.

## Fix

The time of a death stays until a router reports the worker. The leader proposes no join while one is pending.
