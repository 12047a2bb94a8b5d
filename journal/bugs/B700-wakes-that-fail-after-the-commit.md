# B700: Wakes that all fail after the commit refuse requests

- **Status:** partly fixed
- **Found by:** the sweep of faults in each phase of a prepared release, before its release
- **Tests:** `TestVersionThatStopsWakingEverywhereStallsTheRollout` and the expected failure `TestVersionThatStopsWakingAtTheCommitRefusesNothing` in `internal/control/leader`
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** none
- **Known issue:** If most new engines fail to wake at the cutover although the trial of a wake passed, requests are refused until they have restarted; `rollout undo` wakes the old engines in seconds.

## Symptom

In the queueing model of 24 workers at 62% with 60 s starts, every wake of the new version began to fail after its trial. A promotion refused 1,046 requests, and an ordinary rollout 416-441.

## Cause

One success made the leader ignore every later failure. A promotion first wakes the spare workers, saw all eight fail, and committed because the other sleepers could carry the load.

## Fix

Failures now count after a success too, once they are three and half of all wakes. The promotion stalls, and refuses nothing.

An ordinary rollout commits with its last round awake, so no wake lies between the trial and the commit. A second trial there would cost every release a sleep and a wake, and only narrow the window.
A cause in one machine shows when its old engine wakes, and a cause in the version shows in the trial. What remains is a cause that begins on most machines between the two.

## Verification

With the old rule, the first test's case `prepared/v2` does not stall.
