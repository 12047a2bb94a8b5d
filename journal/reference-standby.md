# A reference's worker keeps its serving engine asleep

## Problem

A reference engine takes a worker out of service: one of 10-19, or two of a larger fleet. When the load needed that worker, its return took a whole start,
and a fleet that rose to 90% refused requests meanwhile ([B500](bugs/B500-load-outruns-a-returning-reference.md)).

## Options

The times are calculated, with a drain of 1.5 s, a sleep, a wake and a swap of 4 s each, a reference's load of 15 s, and starts of 180 s.

| | No sleep | The reference sleeps beside the serving engine | The serving engine sleeps beside the reference |
| --- | --- | --- | --- |
| Capacity between releases | One worker less | All | One worker less, until the load needs it |
| Return to service | 180 s | None needed | 4 s, or 8 s after a release |
| From the files to the verdict | 15 s | 20.5-24.5 s: a drain, a sleep, the reference's wake and its load | 15 s |
| The same with a 17 s sleep | 15 s | 33.5-37.5 s | 15 s |
| An urgent fix, whose target is 30 s | 27-30 s, measured | 33-39 s | Unchanged |
| Capacity at that fix's cutover | One worker less | The same: the worker returns 8-12 s after the verdict | One worker less |
| A load that needs every worker | No reference; a start confirms | A reference, if the load can spare its worker for 35 s | No reference; a start confirms |

The second column was the plan. It gains 3% of the slots at a weekly cutover of 60 workers, and loses the urgent fix. It also drains a worker for every release, so the planner, the gate and the checker would need a role that comes and goes.
And vLLM's sleep allocator keeps a pool's freed blocks, so a reference with sleep mode would hold two models, unless the plugin had a sleep of its own, which could not be tested without a GPU.

The third was built, because it changes only the worker's state machine. The engine that the role displaces sleeps as the **standby**.

## Decisions

- **The standby outlives its version.** It cannot follow a release, because the reference has the device. It wakes with its old weights, passes its own check, and then swaps like any idle engine, under the reference table.
  Moving the role after each release would keep it current, but leaves the fleet without a reference for a start, just when a fix is most likely.
- **It yields its memory and its files.** It needs `host_memory_limit` for itself and the version that the reference loads. It stops when a transfer finds the disk full, or when its version is removed.
- **Only the standby wakes for a swap.** Any sleeper could, but that would consume the engine that a rollback needs, and contradict the worker's forecast.
- **A lost standby is not replaced.** After a restart of the worker, or a release of another profile, the reference starts first, and the return takes a start as before.
- **The return anticipates a rise.** With the standby alone, the worker was dismissed 25 s after the load began and served 4.2 s later, but four requests had been refused a second before the dismissal.
  The test for saturation now adds half of the load's rise above its 15 s mean, which is about the 3 s of that test and one wake.

## Measurements

In virtual time, with a 20 s start, a 5 s wake and a 4 s swap, the return takes 5 s, and 9 s after two releases (`internal/worker/standby_test.go`).

The first 45 s of `full-fleets/waves-at-90-with-sleep` raise the load of 12 workers from 0 to 90%. They ran as real processes with simulated engine delays, on three cores of an overloaded machine:

| | Dismissal, after the load began | Serving again | Refused |
| --- | --- | --- | --- |
| No sleep, one run | 25.3 s | A start of 20 s later | 0; earlier runs refused 5 and 22 |
| The standby alone, one run | 24.7 s | 4.2 s later | 4 |
| Also the anticipated rise, three runs | 14-17 s | 4.2-4.3 s later | 0 |

The second run refused 27 more requests 22 s after the return, while the load generator itself was 0.7 s late.
After the last change, the whole case passed once: a rollout of 353 s, no refusal among 16,532 requests, and first tokens within 7.1 s.

Nine further fleets of 12 workers had one to three releases over a standby, and then a rise from 32% to 90%. They added a rollback, a stale swap and its ban, a full disk, a quota, a crash, corrupt files or another profile.
None broke a promise. The standby woke in three, one of them with its own version; in five it had been stopped or lost, and a start replaced it; one fleet never needed it.
One fleet refused 11 requests when all 192 slots were full, 5 s after the worker's return. While a cutover's queue stands, that return waits for the overload of 30 s, although it takes only a wake.
