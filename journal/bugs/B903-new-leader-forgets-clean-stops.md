# B903: A new leader pairs a successor with a dead worker

- **Status:** open
- **Found by:** a test on real processes
- **Tests:** the expected failure `TestSuccessorKeepsADeadWorkerInTheGateAfterAChangeOfLeader` in `internal/control/leader`
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** none
- **Known issue:** If the control leader changes between an ephemeral worker's clean stop and its successor's start, a dead worker of that site leaves the gate's total before its own replacement is ready.

## Symptom

One ephemeral worker died, another stopped cleanly, and the leader was killed. When the successor was ready, the site's total fell from 64 to 48, also if the stopped worker itself returned.
The gate still counts every running worker.

## Cause

Only the leader's memory has the order of a site's deaths and clean stops ([B651](B651-restart-takes-a-dead-workers-entry.md)). The log has the stops, but no deaths.

## Options

- Log with each clean stop the workers that were dead then, and with each join the stop that it succeeds. That is exact, and a change of the stored state and its recovery.
- Let a worker that returns under its name succeed only itself. An autoscaler that starts a stopped machine to replace a dead one would then stall rollouts.
