# Cutover with one resident version

The planner described here was replaced by [one that predicts delays](cutover-planner.md). Cohorts, waves and assignments remain.

## Problem

When all clients change epoch at one instant, the old version's workers must carry the whole load before it and the new
version's after it. With one resident version, that fails above 50% utilization, or 43% with 15% slack. Forced at 62% with 30 s
loads, commit 23dfd9f refused 2,750 of 18,818 requests. Each drain also waited for the worker's longest stream.

Its preload list had further faults. A command cleared the list while its version admitted requests, an empty list counted as a
complete plan, and a rollback accepted shedding implicitly. Each caused an outage of one load.

## Design

| Question | Chosen | Rejected, without being built |
| --- | --- | --- |
| Epochs | One for a rollout. Waves have an index, and each has its own fence. | An epoch for each wave: clients that had moved would pause again, or there would be dozens of live epochs. |
| Cohorts | 256 and a default one, as 33-byte bitmaps. A 1% canary is two cohorts. | 1,024: four times the load report, and a busy client is indivisible anyway. |
| Who plans | The leader, for the fleet | Each site: five workers cannot split evenly, and spill pools the sites' margins. |
| Workers' versions | A logged map from worker to version, which only the planner changes | Lists relative to `current` and `target`: every command changes their meaning. |
| The plan | A function of the present reports, computed again every 50 ms | A logged schedule: each fault and command would need a rule to repair it. An undo only swaps the two roles. |
| The growth of demand after a wave | The measured age distribution of the open streams | A formula: for the lab's stream lengths an exponential is too low, and a line too high. |
| Whether streams can migrate | Not asked: workers measure their reloads, drain included. | An engine flag: resumability depends on the request too. |

## What each part gains

`go test ./internal/control/leader -v -run TestMeasureWaves -model-seeds 5` runs the real leader and leases against a queueing
model of 12 x 10 workers with 40 slots and no queue. Seconds until the last wave, with 30 s loads unless stated. No run refused a request.
These figures precede the changes in the next section, after which the first row is 87-92 and 205-222.

| Change from the first planner | 65% | 80% |
| --- | --- | --- |
| None | 97-99 | 230-249 |
| Waves count only ready workers | 112-117 | 288-298 |
| A preferred margin of 3 standard deviations, not 5 | 97-99 | 216-228 |
| The last wave may not use slack | 97-99 | 230-252 |
| A 3.5 s load | 5, in one wave | |
| A 3.5 s load, and no wave may depend on the workers that it frees | 18-23 | |
| Streams cannot migrate | 286-309 | |
| 12 x 60 workers with 60 slots | 96-98, and 286 kB of log | |

Workers that are neither serving nor slack are the only ones that can load. At 65% with 15% slack that is a quarter of the fleet,
so three loads, 90 s, is the limit for that margin. The last wave's allowance shows no gain here; it was added after a lab run
waited 11 s for its last 4% of the traffic. Packing ahead by 0.8 s showed no gain in the model, whose migration is instant.

## The main job with faults

It took 1.31-1.40 times the healthy time, against a limit of 1.25.

### Floor

With S slots, D streams and a margin m, L = S - D(1 + m) slots can load at once, and the new version needs n = D(1 + m) / L
rounds of one load. Staggering the reloads gains nothing: no worker can start before clients have left it, and none can leave before the first load
ends. If the last round is needed only for a share r, the last wave can precede its end by about τ ln(1 / r), where τ = 8.6 s is the mean remaining
time of an open stream.

| Seconds, in one run of `main-job.yaml` | Healthy | With faults |
| --- | --- | --- |
| Rounds: n | 2.8, at a margin of 13.5% | 3.2, at 5%; 4.0 at the earlier 10% |
| Transfer. The lost site's leases expire during it. | 51 | 53 |
| First round: a drain of 0.6 s, the load, and the report | 31 | 31 |
| Second round, whose workers are freed over 10 s. The leader's loss delays some by 1.5 s. | 33 | 35 |
| Third round | 33 | 34 |
| Fourth round | | 23 |
| Total | 148 | 175 |
| Floor for that transfer and margin | 139 | 160 |

The rest of the faulty run's excess is granularity: whole workers of 100 slots, and a demand estimate that follows peaks.

### What each change gains

`go test ./internal/control/leader -v -run TestMeasureMainJob -model-seeds 8` adds the transfer and the faults to the queueing model. It reproduced the lab's
times within about 5% before any change. Seconds, on 12 x 5 workers:

| Planner | Healthy | With faults |
| --- | --- | --- |
| Before | 151-155 | 193-219 |
| Chosen | 147-149 | 174-178 |
| Without: lost slots consume the slack that was kept for them | 147-149 | 187-200 |
| Without: earlier waves leave the last one 80% of a round | 147-150 | 186-189 |
| A wave depends on half of the loading slots, not 85% | 147-153 | 190-192 |
| It expects them 2 s after the 90th percentile of the reloads, not at it | 149-151 | 178-191 |
| Rejected: only the consumed slack | 151-155 | 191-193 |
| Rejected: a last wave of 95% of a round, whose last worker is freed too late | 146-157 | 174-195 |
| Rejected: a restarted worker loads the new version | 147-149 | 174-178 |
| Rejected: 30% less margin while workers arrive. Up to 71 requests a run found no slot, against 31. | 145-148 | 161-173 |

| Other layouts, three seeds: healthy; with faults | Before | Chosen |
| --- | --- | --- |
| 12 x 60 | 150-151; 189-192 | 146; 158-160 |
| Six sites of 105, and 90 small workers that fail; transfers of 55 and 70 s | 181-183; 200-207 | 171-172; 186-189 |
| 7 x 12; transfers of 51 and 65 s | 151-174; 261-287 | 148-163; 229-249 |

Seven equal sites still miss the ratio. Their survivors are 77% full, so even a margin of 5% needs 4.3 rounds: a floor of about 205 s.

| Lab, side by side on 8 cores each: healthy; with faults | Before (eeea90f) | Chosen (d305696) |
| --- | --- | --- |
| A quiet host | 150; 222: 1.48x | 144; 173: 1.21x |
| The hypervisor withheld 12% of the CPU time | 150; 219: 1.45x | 147; 183: 1.24x |
| It withheld 8% | 158; 199: 1.27x | Unfinished. A worker exited with `fatal error: fault`, and its log was lost. |

### What the consumed slack costs

A second site was lost between waves. The model has no queue: up to 275 requests found no free slot, in four of eight seeds, against up to 33 in two
before. In one lab run of each planner, with a quarter of the tokens and the same stream times, neither refused a request. The other sites' p99 first token
was 1.41 s against 1.16 s, on three saturated cores each, and the rollout took 160 s against 189 s.

### Spilled streams kept their workers

The model migrates any stream to any site. The product could not move a stream that another site had spilled to it, except within its own site. In `peak.yaml`
such streams were 44% of all that waited on draining workers. After the rollback of a version that was 5 times slower, they kept the next rollout
on 3 x 2 workers staging for over 190 s. With their ingress routers moving them, and a longer pause for a rolled-back version, it took 77 and 93 s. The rest
is capacity: the slow streams held half of the slots, and they count as demand. With two resident versions it went from 45 s to 41 s, and to 4.8 s once
the planner counted the workers that those streams would free.

### A slow version's workers were ejected

Capacity was only half of the explanation above. In `releases/after-slow.yaml`, a drain of the slow version took 21-32 s. Routers compared each worker
with its whole site, so they ejected the slow version's workers as outliers, and an ejected worker is no migration target and offers no slots to other sites.
Any two versions whose speeds differ by more than `ejection_factor` had that effect.

| Seconds, one run each: without; with client IDs | Rollback | The next rollout |
| --- | --- | --- |
| Before | 38; 13 | 43; 79 |
| The 2 s pause at a slow stream's first try, and packing prefers a site that has no worker of the new version | 11; 12 | 43; 58, and one request refused |
| Also: workers are compared within a version. Drains take 2-3 s. | 15; 20 | 111; 43 |
| Also: the reserve leaves each site of several workers one for the new version | 15; 15 | 47; 47 |

The first guess, that migrations timed out, gained nothing for the next rollout. In the runs of 79 and 111 s, the clients had moved after
just over 40 s, and one site then spilled all requests: one of its workers had the slow version's last streams, and the other was the reserve.

The remaining 47 s are the planner's estimate. About 200 slow streams count as demand, although their clients need 85 at the normal speed. Leaving a
rolled-back version's streams out would underestimate the demand after every other rollback. An age distribution for each version could tell
the cases apart, and was not built.

## The time of an undo

It seemed to have risen from 1.07 s to 1.50-2.03 s, but the measure had changed: from the first client's return, to the first second of requests in which the share
that the loaded workers carry with 15% slack has returned. The first wave still takes about 0.9 s:

| Step | Seconds |
| --- | --- |
| The command commits | 0.12 |
| Every site reports capacity for it | 0.26 |
| The wave commits | 0.12 |
| Every router releases the epoch, and the activation commits | 0.38 |

The preferred margin is also about 15%, so that wave moved at most the measure's share: 0.87 for 0.88 in one run. A second has 370 requests, so the
measure waited for a favorable sample. A rollback now uses half of the slack between the two margins. Just after the last wave, the share is still close to the
limit, 0.26 for 0.27, because the lab also counts workers that were reassigned in the preceding half second. The full required margin was not tried: it leaves no slack for a site's loss.

## Saturated processors

A profile of `no-ids-short-load.yaml` on 14 cores, of which the hypervisor withheld 16%:

| Part | Cores |
| --- | --- |
| The load generator | 3.5 |
| 24 routers | 3.5 |
| 120 workers | 2.0 |
| The link emulator | 1.2 |
| Control nodes | 0.4 |

The transfer of 2 MB to 120 workers adds about 5 CPU-seconds within 1.5 s, or 40 ms for each worker. About a tenth is TLS handshakes, and most is the blocks' own
encryption, system calls, hashing and writes. It causes token gaps only because the steady load leaves no idle core, so the relay was not changed. The generator and
the emulator now use `rawsocket`; that gain was not measured alone.

With the whole fleet on 5 cores, one run before the changes to the planner and the routers above took 37.7 s and had two leader changes, and one after them took 10.1 s. Neither failed a request or
is a controlled comparison, and their token gaps reached 3.7 and 2.5 s. The thousands of refusals in
[earlier runs](measurements.md#waves-on-8-cores) were therefore not reproduced. Two possible causes are removed: the queue timeout fell to 750 ms while the last workers still reloaded, and a
stream whose migrations timed out kept its worker although requests for the new version were queued.

A third cause remains. When the hypervisor later withheld up to 40% of the CPU time from two 7-core fleets, their generators ran over 4 s late and leases lapsed.
Of their 16,289 failed requests, 11,221 got `no_lease`, 4,722 could not connect, and only 101 got `no_capacity`.

## What failed

- **Counting loading workers, with an engine that cannot resume.** The first reloads to finish are the shortest, so their 90th
  percentile was far too low: 50 refusals in one of five seeds. Reloads now count as unmeasured while a tenth as many are overdue.
- **A moving average of the demand.** It lags a rising load, so each dip released workers that did not come back: 22 refusals. Its
  sum now follows a rise at once, and a drain is revoked if the load returns.
- **Four standard deviations.** A pool of 128 slots overflowed, because the demand of a few cohorts is itself an estimate.
- **Shedding after 190 ms in the queue.** Six llama-server workers of four slots refused requests in pools of one worker. While workers
  are divided, the queue timeout is now 12 s.
- **Waiting for each site's whole load.** With workers becoming ready continuously, some site was always about to have another, and
  a third version took 39-41 s against a target of 35 s. A site now needs slots only for the next 3 s.
- **Migration to other sites at the start of a drain.** When every worker began to drain one version, stale reports sent streams to
  other sites' draining workers, and no worker was empty for 5 s. They are now empty after 1-2 s.
- **Packing onto the fewest workers.** After a cutover and the staging of a third version, all 20 streams of the first were on one
  worker, and every other worker had unloaded it. The loss of that worker's site cut all 20; commit 23dfd9f cut 10. A reserve, taken
  from slots that the new version does not need, now covers the loss of one site or worker: 0 of 20, in four runs with 2 and 5 workers a site.
- **Rate-limited worker reports.** The last site to pass the gate had no candidates in its report, and so no preloaded worker: 11.6 s
  against a target of 10 s.
- **Slack for a site whose loss it cannot cover.** Four sites gave it half of their idle slots, and took 135-158 s. Without it they
  take 97-132 s.
- **Pacing the first drain's migrations** was meant to end token gaps above 500 ms in `peak.yaml`, seen in one of three runs (`third-version.yaml` had 1.4 s). With it, four
  of eight runs had them, so it shows no gain on one 8-core VM. It remains because it bounds a real engine's burst of prefills.
  The guess was wrong. In a run with gaps of 900 ms, all of them began before the first assignment, during the transfer to 120 workers, which
  saturated a host that was already 88% busy. The first drain's longest gap was 269 ms.
- **Exempting loading workers from each site's share.** A site that had just returned gave all of its workers to the next rollout, spilled every
  request, and refused 680. It had also returned to the previous version, because only workers that reported were reassigned.
- **Committing the first epoch at the gate**, which counts single-resident workers once they have the files. Ten of 12 sites loaded 28 s later.
- **Counting a worker that keeps an older version toward the gate** let a site of one worker commit with none ready.
- **One Spin model with cohorts and two release attempts** had used 2.5 GB when it was stopped. Each is now checked without the other.

The simulation's availability invariant found four faults, the rarest once in 100,000 seeds: a delayed report that supplied a wave's
capacity, assignments that applied after their rollout's abort, assignments that a repeated start revived, and assignments that raced with an
activation. Two other failures were errors in the invariant, which counted the load of a router that had shut down, and forbade an
overloaded fleet to move to equal capacity.

## Limits

- Few large workers are slow, because a worker is freed only when almost all of the moved streams have ended. Six workers at 65% took
  84 s with 10 s loads, and twelve took 53 s, against 39-49 s for 48.
- A version that is so slow that its streams cannot migrate within the gap limit drains at the pace of its longest stream, unless it was rolled back or requests are queued for its successor.
- Workers preload only once every site has staged. The origins' sites could start a load earlier, but the first wave would then spill to them.
