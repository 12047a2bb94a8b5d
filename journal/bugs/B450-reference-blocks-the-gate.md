# B450: Beside a reference engine, one faulty worker blocks the gate of a site of four

- **Status:** fixed
- **Found by:** independent testing of the reference table, before its release
- **Tests:** `TestReferenceReturnsToServiceIfItsSiteMeetsTheGateOnlyWithIt`, `TestReferenceStaysIfItsSiteMeetsOrFailsTheGateRegardless` and `TestLastWorkerOfASiteIsNoReference` in `internal/control/swapcheck`
- **Changelog:** none; no release had the bug.
- **Upgrade step:** none
- **Cost:** Such a rollout waits 3 s, and the worker starts an engine. A worker that holds two versions counts only after that start.

## Symptom

On 3 sites of 4 workers, one dead worker or one full disk stalled the rollout without end, at "32 of 48 slots, below 70%". Without a reference the site has 75%.

## Cause

A reference counts on neither side of the gate, and returned to service only for the fleet's load. A site could also get one although it then failed the gate.

## Fix

The job dismisses a reference if its site meets a rollout's gate only with it, or has no other worker. It selects none in a site that would then fail the gate.

| Alternative | Why not |
| --- | --- |
| No reference in a site of four | A fleet of such sites would wait for a start in every release. Sites of seven with two dead workers have the same problem. |
| Count the reference as verified | It cannot serve, so the gate would overstate the capacity. |
| Dismiss without a delay | Every healthy transfer passes through a state that is one worker short of the gate. |

## Verification

Without `isNeededBySite`, the first and the third test fail.
