# The timeline of a rollout

## Problem

`rollout history` had timestamps but no causes. The [first table of times](time-table-1.md) needed the logs of 800 machines and scripts outside the project.

## Options

| Option | Verdict |
| --- | --- |
| The leader derives phases from the reports | No new call, but a change of leader loses them, and a report is up to 1 s late where the median drain takes 0.3 s. |
| Events in the replicated log | Four entries for each of 6,000 workers, on the critical path |
| **Each node records its changes of state, and the command collects them** | Chosen. It costs one connection to each node, 512 at a time. A dead node's events are missing until it returns. |
| The same, only in memory | A restarted worker is the usual straggler, and an upgrade would erase every timeline. One fsync for a burst of events keeps them. |

A worker records the state that it reports, so no engine code has a hook, and the timeline cannot disagree with `status`. A phase is the time in one state before the worker first serves the version.
That also covers a preparation, in which a worker drains and loads twice.

## Wrong guesses

- **That the last queue before the next rollout is the cutover's.** It may be an overload days later. A queue counts if it begins within 5 s of the last load, or overlaps one that does.
- **That a worker's last event about a version still holds.** A version that leaves the desired state while it is loaded stayed `ready`, so a rollback to it took no time. That now ends the state.

## Limits

The use of resources is that of the worker's process. An engine's, and the bytes that each link carries, are in the metrics. The command has not run against 6,000 workers.
