# Cutover with one resident version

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

| Change from the chosen planner | 65% | 80% |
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
- **Counting a worker that keeps an older version toward the gate** let a site of one worker commit with none ready.
- **One Spin model with cohorts and two release attempts** had used 2.5 GB when it was stopped. Each is now checked without the other.

The simulation's availability invariant found four faults, the rarest once in 100,000 seeds: a delayed report that supplied a wave's
capacity, assignments that applied after their rollout's abort, assignments that a repeated start revived, and assignments that raced with an
activation. Two other failures were errors in the invariant, which counted the load of a router that had shut down, and forbade an
overloaded fleet to move to equal capacity.

## Limits

- Few large workers are slow, because a worker is freed only when almost all of the moved streams have ended. Six workers at 65% took
  119 s with 10 s loads, and twelve took 57 s, against about 45 s for 48.
- A version that is so slow that its streams cannot migrate within the gap limit drains at the pace of its longest stream.
