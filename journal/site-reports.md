# The leader's work in a large fleet

## Problem

Every router sent every worker's whole report twice a second while anything changed, and every renewal made the leader scan the fleet.
At 30 sites of 200 workers and 10 routers, a rollout took 44-68% of the consensus goroutine, and 45 MB/s of reports.

## Method

```sh
go test ./internal/control/leader -run '^$' -bench LeaderAtScale/30x -benchtime 1x
```

It runs the real leader, planner and lease holders in virtual time, and times each call of the leader. Responses are delayed by a simulated 150 ms. Requests are encoded and decoded,
and their bytes count before gzip. Reports have the epoch record and process hashes of real workers. An earlier benchmark without those, and without the transfer, gave 44% and 23 MB/s.
The window is a 5 s transfer, the cutover and 15 s more. Raft and HTTP are not included.

## Design

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who sends the workers? | One **reporter** for each site, which the leader names in its responses. The others list the workers that they do *not* reach, and one that reaches more becomes a reporter. | An election inside the site needs a protocol between routers. A hash of the content never agrees between routers during a transfer. |
| What does the gate read? | Each router's own sums, as before, so a reporter that dies or sees half of its site cannot affect promise 4. | The reporter's sums would make each handover a stall. |
| What is a delta? | The changed fields, found by reflection, against the last list that the leader confirmed. Any request may be lost. | Whole changed workers save nothing during a transfer, in which all of them change. |

A router that is not the reporter shares the reporter's list in the leader's memory. When the reporter falls silent for 1.5 s, that copy bridges the handover, so no
plan sees an empty site. A router without a first lease, and every router in a recovery, sends its own workers, whose epoch records are evidence.

## Each change's gain

The rollout at 30 x 200 x 10, with one change removed at a time. The eleven variants ran at once on 32 cores of a busy host, three times, which inflates all their times.
Each share is therefore given as a multiple of the complete design's in the same round. Bytes are exact.

| Without | Consensus goroutine | MB/s |
| --- | --- | --- |
| (nothing) | 1 (19-28%) | 1.6 |
| One reporter for each site | 2.6-3.2 | 3.3 |
| Deltas | 0.81-0.91, and 1.6-2.3 times the decoding | 5.6 |
| Measurements at most twice a second, and token intervals every 5 s | 0.95-1.09, and 1.8-2.7 times the decoding | 3.4 |
| Scans of all holders only after an entry, a reporter's renewal or 25 ms | 1.4-1.6 | 1.6 |
| Plans that last twice as long while no commit is permitted | 1.2-1.4 | 1.6 |
| One comparison with the assignments for each plan | 1.07-1.14 | 1.6 |
| One desired state for each site | 1.12-1.14 | 1.6 |
| One list of workers and members for each site | 1.05-1.15 | 1.6 |
| One check of epoch records for each list | 0.97-1.16 | 1.6 |
| No renewal by the other routers for new assignments | 0.98-1.03, and 4% more renewals | 1.6 |

## Results

| | 4536d6f7, alone on that host, 3 runs | New, as one of the eleven, 3 runs | New, alone on 3 shared cores, 2 runs |
| --- | --- | --- | --- |
| Consensus goroutine in the rollout (target 15%) | 44-68% | 19-28% | 12-14% |
| In the rollback | 51-83% | 16-26% | 12-15% |
| Reports in the rollout; the rollback (target 3 MB/s) | 45; 62 MB/s | 1.6; 1.9 MB/s | |
| Decoding in the rollout, of one core | 39-83% | 5-10% | 1-3% |
| Virtual time until the rollout; the rollback is active | 10.0; 1.7 s | 10.0; 1.5 s | |

The first two columns alternated. The hosts' load changed the times by a factor of two.

On two cores of its own, beside fleets on the other 30 of an AMD EPYC VM, 14234647 took **16.3%**, 11.0% and 11.1% in the rollout, and 14.6%, 10.6% and 11.7% in the rollback.
It took 1.0% in the steady state. The bytes were as above, and decoding took 3-6% of a core. Two of three runs thus meet the target of 15%.

## Wrong guesses and failures

- Fewer bytes did little for the consensus goroutine: with reporters and deltas alone it still took 54% in a rollout. The decoding was never on it. Its cost was a
  comparison of the plan with 6,000 assignments after every renewal.
- Deltas *add* to that goroutine, which applies them. They stay because they save more on the handlers, and 4 MB/s on wide-area links.
- A longer life for every plan delayed the commit from 10.0 s to 10.2 s. Only plans that cannot commit a wave now have it.
- List IDs were the incarnation plus the sequence number, and the leader kept an earlier incarnation's lists. In simulation seed 4920, whose incarnations are consecutive, a delta applied to the
  wrong base and produced an epoch record that no worker had. The leader now drops those lists.

## Status

`BenchmarkStatusAtScale` times what a status with all nodes costs the consensus goroutine: 54 ms at 30 x 200 x 10, because each node searched every router for a divergence, and 17 ms with one index.
The diagnosis of health now follows outside that goroutine, and `status` no longer fetches the nodes. With [6,000 real workers](six-thousand-workers.md), that goroutine was 34% busy in a cutover, on slower cores and with status requests.

## What remains

- A plan takes 15-35 ms on the consensus goroutine, and renewals wait behind it. More than half of that is reading the reports, so another goroutine for the planner would gain little.
- Each router still names the workers that have its unmovable streams. With an engine that cannot resume, that would add about 2 MB/s (calculated).
- Every router still renews twice a second in a rollout, and each renewal is logged.
