# Cluster version

## Problem

Each log entry carried the state machine version of the leader's binary. If an upgraded control node won an election,
every older member stopped at its first entry, and the quorum was lost. The guide said to upgrade the leader last,
which no operator can ensure.

## Options

| Option | Result |
| --- | --- |
| An upgraded node does not campaign until its peers are upgraded | With three nodes, two upgraded and the third restarting, nobody can lead. |
| The operator raises the version with a command | It keeps a way back for longer, but a forgotten step disables features silently. |
| The leader logs a higher version once every registered control node has reported support within 3 s | Chosen. The reports travel in the poll that the leader already sends. |

The version is the snapshot's existing label, so an older binary reads everything before the raise, and refuses everything
after it with an error.

Recovery cannot depend on the version. A backup of version 2 can be restored with a control node missing, which blocks the
raise. So the leader logs the workers' records as a renewal of its own, which every version applies.

## Testing

The simulation runs one binary, so `TestUpgradeUnderLoad` builds the previous release from history. Its load balancer has
no retries, and the load generator and checker are the previous release's. Its first run found that an upgraded leader
at version 2 never told single-resident workers to load a new version, so a rollout in mid-upgrade did not commit.
