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
