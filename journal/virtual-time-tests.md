# Tests in virtual time

## Problem

Two of three submissions failed on flaky tests, and CI took 30 to 35 minutes. Failure detectors ran on wall time, over real sockets, on
shared cores. Earlier fixes had disabled them: the router's tests added 120 s to the silence timeout, the relay's slowed their clock
20 times, and the control tests had their own lease and election timeouts.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Where is the network replaced? | A constructor argument for nodes and dialers; a field of `NetworkConfig` | The field. A restart and the registration's dialer already copy the configuration, so no caller changed. |
| Which connection? | `net.Pipe`; a buffered one | Buffered. `net.Pipe` blocks each write until it is read, and has no reset, backlog or half-close, on which the tests of slow clients and lingering closes depend. |
| How does the fast path stay? | An interface for each write; a flag | TCP connections stay unwrapped. `rawsocket.Conn` tests one flag, in the cache line that a write already touches. |
| How does the lease clock follow the bubble? | Detect a bubble by the missing monotonic reading; a second `Clock` | `clock.Virtual`. A wall clock after 2157 has no monotonic reading either, and a lease must not depend on that. |

## Results

One run each, on a host at a load average of 20 to 60.

| Package | Wall time | With the race detector |
| --- | --- | --- |
| `router` | 3.9 s (99 s before) | 78 s |
| `model/relay` | 3.3 s | 62 s |
| `worker` | 2.4 s | 7 s |
| `control` | 0.9 s | 8 s |
| `origin` | 12 s | 93 s |

Only the curl tests and one llama-server test of these packages still use sockets.

## What failed

| Symptom | Cause | Fix |
| --- | --- | --- |
| The race detector crashed in 1 of 3 runs of the router's tests. | Go 1.26 fires a bubble's timers in one race context, from any processor (go.dev/issue/78156). | One processor while a bubble runs under the detector. It raised the router's 33 s to 78 s, and leaves the router one flusher. Patching the runtime with `-overlay` would have helped only CI. |
| A push never ended. | Its first pass took no time, so its measured rate was infinite. | The origin's tests give the operator a link of 10 MiB/s. |
| A push then stopped the clock. | One upload waited in a `sync.Once` while another called an origin. | A channel holds the result. |
| The slow queue's test failed in 2 of 10 runs. | It slept exactly as long as a limit that must be exceeded. Real sleeps had always overshot. | It sleeps 1 ms more. |
| A router lost its lease for good after the only control node was replaced. | The election, the addition and the removal fell in one instant, before the router had reconnected its watch. | The test lets it reconnect first. An operator who replaces every control node that a disconnected router knows must update its `controls`. |

## CI

Its steps mostly waited. In one run each, the vLLM tests took 557 s and used 1.7 cores, the demo 94 s and 1.4 cores, and the five fault
cases 111 s and 2.8 cores. Spin takes 290 s of one core. They now run in lanes. Compilation comes first, and the jobs without timing run
under `SCHED_IDLE`, so that neither delays a heartbeat. The open-loop peak still runs alone.
