# B83: Restarting the control nodes resets the time baked

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestABakeKeepsItsTimeAcrossARestart` in `internal/control/leader`
- **Changelog:** A bake keeps its time across restarts of the control nodes.
- **Upgrade step:** none
- **Cost:** none

## Symptom

After a rolling restart, a bake's remaining time rose from 86 to 113 s.

## Cause

A member counted from when it had appended the activation, which a replay or a snapshot sets to the restart.

## Fix

Each member also adds up the gaps between the entries' own times, and uses the larger result. A gap above 5 s is a clock step or an outage, and does not count.
For a bake that began inside a snapshot, both the next entry's time and the member's clock must show the time since.

## Verification

The first test above fails on the code before the fix.
`rollouts/control_restart_resets_bake_time` (86 s, then 79 s) and `recovery/restarted_leader_forgets_time_baked` (56 s, then 49 s) pass.
The control of the first passes; the other was not run.
