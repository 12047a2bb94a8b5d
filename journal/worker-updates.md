# Updating and replacing workers

## Problem

`deploy/update-node` restarted one node at a time, so 720 workers took over a day, and joined workers had no command at all.
A dead worker's name could not be reused, and a stopped one counted against the 70% gate until someone removed it.

## Delivery

| Option | Why not, or why |
| --- | --- |
| Upload over the node's TLS port, and re-execute | It would let a credential run any program on every worker, which nothing can today. The unit cannot write its binary. Workers of the previous release, which most need the update, could not take part. |
| SSH, behind two replaceable commands | Chosen. Copying is its own step, so that a worker is out of service for one SSH call, not for a dozen and a 50 MB copy. |

The command keeps no state. Workers report hashes of their binary and settings, so repeating it resumes it.

## Pace

At 65% utilization at most 31% of the workers can be out. A canary of one worker and four batches would take five engine loads
before any overhead. So one worker restarts, a first batch follows a second after its engine has started, and the rest follow
once a worker serves. A setting that fails at once costs one worker, and one that fails late costs the first batch.

`scripts/time-update`: 120 fake workers on loopback, a target of 65% utilization (median 62-65% over the runs), a shared machine
with a load average of 35-140 on 26 cores. Each row is one run.

| Scheduler | Sites x workers x slots | Load | Most at once | Engine loads | Refused |
| --- | --- | --- | --- | --- | --- |
| Largest batch that a 10 s mean of the load allows | 6 x 20 x 16 | 60 s | 42 | 4.13 | 146 of 34,399 |
| Equal batches, and the higher of a 10 s and a 3 min mean | 6 x 20 x 16 | 60 s | 33 | 4.17 | 0 of 34,436 |
| The same, and routers queue during restarts | 6 x 20 x 16 | 60 s | 34; 34 | 4.15; 4.19 | 0 of 34,945; 0 of 35,026 |
| The same | 12 x 10 x 8 | 20 s | 34 | 5.35 | 0 of 9,015 |
| Final: the batch size never falls | 12 x 10 x 8 | 20 s | 34 | 4.73 | 0 of 8,214 |
| Final | 6 x 20 x 16 | 60 s | 33 | 4.17 | 0 of 35,013 |
| Final, prefill 30% busy | 6 x 20 x 16 | 120 s | 34 | 4.26 | 0 of 63,359 |

- The first scheduler took a worker whenever the mean dipped, and the worker then stayed out for a whole load. Batches of 34 need
  as many loads as batches of 37, at 91% utilization instead of 95%.
- The miss of 5.35 came from recomputing equal batches after a small rise in load: they shrank from 34 to 26, and left seven
  workers for a fifth load. The run that followed had a slightly lower load, so it does not isolate the fix;
  `TestSmallRiseOfLoadAddsNoEngineLoad` covers it.
- An independent run of `PREFILL_PERCENT=30 scripts/time-update` missed with 5.40 loads, and 0 of 44,215 failed. Its workers reported 68.3% utilization, which needs five batches.
  A repeat at e123aa9 took 5.31 loads at 68.2%, and 0 of 42,714 failed.
- With prefill, the first token's p99 over the whole run was 2.1 s, and its maximum 7.2 s.
- Not measured: real SSH, and copying a new binary to 120 machines. The runs change one setting.

## The fifth batch at 68%

Prefill raises the script's utilization to about 68%, so 32-34 workers are spare. A first batch of half that leaves over three
batches' worth. Five batches always exceed five loads, because each adds a drain of about 4 s. Polling costs 0.2 s a batch.

`PREFILL_PERCENT=30 scripts/time-update` on 4 cores, of which the fleet and the generator need about 3.5. Each row is one run.

| Scheduler | Staging's priority | First batch | Engine loads | Failed | Generator's delay, p99 |
| --- | --- | --- | --- | --- | --- |
| Before | Normal | 20 | 5.74 | 250 of 46,552 | 1.86 s |
| A first batch of up to a quarter that may grow, and a median for the long window | Normal, with a session for each node | 19, and 30 after 26 s | 4.81 | 12 of 39,701 | 2.50 s |
| The same | Lowest | 30 after 23 s | 4.74 | 0 of 39,112 | 0.79 s |
| The same | Lowest | 19, and 30 after 56 s | **5.21** | 0 of 41,962 | 0.21 s |
| The same | Lowest | 28 | 4.59 | 0 of 38,198 | 0.64 s |
| Final: it plans for 5% more load, and late growth does not shrink later batches | Lowest | 30 | 4.58 | 0 of 37,851 | 0.59 s |
| Final, while another workload used the same cores | Lowest | 27, then 30 | 4.79 | **2,509 of 39,108** | 7.74 s |
| Final, likewise | Lowest | 21, then 26 | **5.24** | **31 of 43,530** | 2.09 s |

- The final code has one undisturbed run. In the other two, the generator could not connect in time (1,848 and 31 attempts), and in the
  first of them routers also refused 632 attempts for lack of a lease. Three later runs on 4-8 cores of their own took 4.35-4.48 loads, and no request failed.
- In each of the four runs without failures, 5-10 probes exceeded their own limit of 2 s to the first token.
- Each staging command has its own session, so Linux gave it as much CPU as the whole fleet. The script now lowers their priority.
  The old scheduler was not measured with that, and neither was each change alone.
- The miss of 5.21 began in a dip, and grew its first batch too late. Those workers then had four loads before them, and had also
  lowered the batch size from 34 to 30. `TestUpdateThatBeginsInADipTakesFourEngineLoads` covers it.
- With a mean, a stall of 25 s kept the later batches at 25 workers. `TestSpikeThatHasEndedAddsNoEngineLoad` covers the median.
- The cost: a setting that fails late can break 30 of 120 workers at 65-70% utilization, not 19-22. The others then run at 87-90%.

## Repeating a bad update

The command keeps no state, so a repetition must recognize the previous run's damage in the workers' reports. It recognized only a failed
load. Following the docs on a fleet of 12 workers found two other cases.

| Sequence | Broken workers | Fix |
| --- | --- | --- |
| Interrupt while the first batch loads, and repeat | 2 with `--first-batch 1`; 11 of 40, not 6, in the unit test | Workers that load with unproven settings count toward the first batch. |
| Install a truncated binary, and repeat | One more for each run | `stage-node` runs the binary on the machine, so no worker restarts. |

A worker that exits for an invalid setting still looks like any dead machine. Stopping for it would let one broken machine block every
update, so each repetition of such an update still stops one more worker.

## Replacement

A token must not take over a running worker, or shrink the gate's total.

- Routers' reports alone would miss a worker that is cut off from them, so the control node also asks the registered address for its
  incarnation. Both must find nothing for 10 s, which outlasts a restart.
- Removing the entry and joining anew would mark the worker as joining, which the gate ignores. The entry is kept instead.
- A replacement with fewer slots, or an ephemeral one that then leaves, would remove a dead worker's slots. Both are refused.
- The same probe finds two machines with one identity, in any role, when the second one registers. Comparing incarnations in reports
  and polls would have covered only workers, and would not have kept the second machine from taking the address.
- An ephemeral worker that leaves is recorded as removed, with its key as the exception. Otherwise an earlier, removed machine of that
  name could register again.
