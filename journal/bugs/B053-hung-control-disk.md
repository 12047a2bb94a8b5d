# B53: A control node with a hung disk stays ready

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestControlNodeWithAHungDiskIsNotReadyAndKnowsNoLeader` in `internal/control`
- **Changelog:** A control node whose disk hangs fails `/readyz` after 6 s, and `status` and `quorum override` treat it as unreachable and name the file.
- **Upgrade step:** none
- **Cost:** none

## Symptom

After 40 s the node was ready and `voting`. Stopping one more node stopped every site, and `status` and `quorum override` hung.

## Cause

Readiness, the gauges and `quorum status` read the last status that the blocked goroutine had published.

## Fix

The status has an age. After four election timeouts without a finished batch or write, the node reports no leader and the phase `unreachable`, with the cause. Counting from each write keeps a slow disk from looking hung.

## Verification

Without the age the test fails. `recovery/hung_control_disk_stays_ready` passes, also with `--leader`.
The control runs pass too.
