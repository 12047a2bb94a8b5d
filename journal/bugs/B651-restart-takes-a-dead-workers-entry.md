# B651: A restarted worker takes a dead worker's entry

- **Status:** fixed
- **Found by:** a test on real processes
- **Tests:** `TestRestartOfAnEphemeralWorkerKeepsADeadOneInTheGate` and `TestDeadEphemeralWorkerIsReplacedAfterAScaleDown` in `test/access`
- **Changelog:** none, because no release has the bug
- **Upgrade step:** none
- **Cost:** A worker that dies just before a scale-down, and whose replacement is ready only after it, stays in the gate until `node remove` or a scale-up.

## Symptom

A site had three ephemeral workers of 16 slots. One was killed, and another was stopped cleanly and started again. The site's total fell from 48 to 32, although nothing had replaced the dead worker.

## Cause

The leader paired each worker that entered the gate with a dead one ([kubernetes.md](../kubernetes.md)), also if it was the successor of one that had stopped cleanly.

## Fix

A worker that enters the gate succeeds the site's latest loss, whether that is a death or a clean stop. Only the leader's memory has the clean stops, so a change of leader
can still lower the total, by the workers that are between their stop and their successor's start ([B903](B903-new-leader-forgets-clean-stops.md)).

## Verification

The first test failed before the fix. The second fails if a clean stop always comes first.
