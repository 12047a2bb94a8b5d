# Planning a cutover from the predicted delay

## Problem

The planner of [waves.md](waves.md) permitted a wave only if no request would wait. With 4 s loads, 65% utilization and no client IDs,
d2754fa stalled in two of three runs; the third took 131 s, and its rollback stalled. At 80% all three stalled. Its 12 heuristics
had grown one for each failed run, and eight could be disabled with no test failing.

## Design

One fluid model, `planner/projection.go`, predicts the longest wait after any wave. It replaced four closed forms.

| Question | Chosen | Rejected |
| --- | --- | --- |
| The model | Fluid, in 240 growing steps: a plan and a status take 4.6 ms for 720 workers, and 12 ms for 6,000 | Events, as in the tests: a plan would depend on a seed |
| How fast demand arrives | The measured ages of the open streams, now smoothed over 15 s | |
| Demand | Open requests, less those that are open only because they have waited | Open requests, with each peak held as before: a rollout's backlog would count as demand against its rollback |
| Margins | Each hazard, less what the queue absorbs until a reload ends: `ratio x T / (T + delay)` | One margin for all reloads: what restarts need would take a quarter of the first swaps away |
| Which waves may delay requests | One step, and the last wave if a reload is under 20 s | Every wave: 115 s instead of 140 s for 30 s restarts in the model, but with a queue for most of a reload. `waves/peak.yaml` keeps its p99 limit unchanged. |
| Time of a load | The worker's forecast, corrected by this rollout's median error | The measured reload: it includes drains, and knows nothing before the first |
| Prefill | The routers' mean backlog for each engine | `L / (1 + L)`, as for M/M/1: it gave 35% for a true 50%, because routers avoid busy engines. The old version then had no prefill left for migrations. |

## What each change gains

Real processes, `scenarios/cutover/one-step.yaml` on 6 sites, one 8-core VM a run. Seconds, one run unless a range is given.

| After | Rollout, after staging | Rollback | Longest first token |
| --- | --- | --- | --- |
| This planner, with [paced migration](migration.md) | 6.0 | 7.0 | 8.0 |
| Routers queue for prefill, instead of giving a new worker 32 requests at once (12 sites) | 5.8 | 7.2 | 3.8 |
| A rollback's reloads start before the gate's new reports (0.26 s), and routers drain the cheapest worker first | 5.1-6.6 | 6.5-7.6 | 3.8-4.2 |
| A wave waits until 30% of the swaps are within a second | 5.4-5.7 | 6.3-6.5 | 3.2-3.8 |

| Change | Without | With |
| --- | --- | --- |
| A worker is kept for a site whose report is late (12 sites) | 11.1, 10.2 and 5.5 s: that site waited for the second round | 5.3-6.1 s |
| The 30% rule, at 80% with free prefill: two workers that never left the old version had started its wave | Longest first token 5.6-6.0 s | 3.8-5.0 s |
| No wave fills the slots that the last one needs (model, 30 s restarts: healthy; with faults) | 145; 171-179 s | 138-143; 166-170 s |
| The last wave may use `max_delay` while reloads are brief (model, client IDs: 55% with 4 s; 80% with 8 s) | 13.5; 51 s | 7.1; 21.5 s |
| Queued waves are the smallest that free a worker, and wait for a short queue (the largest site lost between waves) | 39-379 failed, in five of five runs | 0 in four; the fifth stalled at 91-101% utilization |
| The cold cache after a swap is in the model (long prompts, rise of the p99) | 3.6-3.8 s | 3.9-4.0 s: no gain. It makes the prediction right (3.9 s instead of 0), so that clients with IDs get waves. |

An independent audit led to two further rules. Each has a planner test that failed first, and neither was timed again on real processes.

| Rule | Without it |
| --- | --- |
| A rollback does not wait for a worker whose load takes over two reloads | 67 s on four vLLM workers with 0.3 s swaps, one of which was restarting for an audit |
| A bake leaves the old version half of the workers | A 10% canary on an idle fleet took 7 of 8, and later traffic waited 7 s |

## The sweep

`go test ./internal/control/leader -v -run 'TestMeasureCutover' -model-seeds 1 -first-model-seed 100` runs the real leader against a model of
streams, with prefill, migration and a queue, but without message delays. It had 132 cases of 40-90% utilization, 1-180 s loads, 3-720 workers, 1-40 s
streams, skewed lengths and clients, pinned streams and mixed fleets, and 96 of a fault in mid-cutover. None refused a request. It found:

- Client IDs made a rollout at 40-55% slower than none: a small wave went first, and the rest then waited for no delay.
- A fleet of three workers stalled at 65%, because it had no spare one. It now starts if the queue covers the first worker's drain. At 80% it still stalls.
- A first batch of fewer workers than sites (12 x 5 at 80%) takes two swaps until every site has served. That is the floor.
- At 90%, waves of 180 s stall intermittently: the idle slots are within the noise of the load.

Each of 40 mutations of the planner's rules fails a test; the mutations were applied with `go test -overlay`, and are not committed.

## What failed

- **Committing a rollback before any worker is ready.** It ends the bad version a swap earlier, but no client gets the old one sooner, and the longest first
  token rose from 2 s to 5-7 s in the model.
- **Ignoring a queue that already exists.** After the loss of a site left the others 87% full, each plan accepted another wave with up to 17 s of delay.
- **Forecasting that queue's decline.** With 2% of headroom it takes ten minutes, so the forecast never ended. It now assumes a short queue, and the plan waits for one.
- **Keeping a site's last old worker while the new version has enough slots.** In `main-job.yaml`, a release that starts 15 s after a cutover stages in
  55-60 s instead of 51. The slowest site took in about 4 MB more than the others, which is 8 s of its scaled link; offers and probes were 0.3 MB. The guess was
  that the last packing steps, which cross sites, cause it. One run each: 6,496 migrations and 59.0 s without the rule, and 6,254 and 60.5 s with it. Reverted.
  Not yet examined: migrations that other sites refuse or that overrun, each of which sends its prompt again.

## Limits

- With Mooncake's prompts the p99 first token rises by 2.0-3.9 s, against a target of 3. Cold prefill needs half of the engines, the first swaps free
  under a third, and the next follow only as old streams end. A fluid estimate of that floor is 3 s.
- The longest first token on 12 sites is 4.6-6.3 s, while the hundredth longest is about 3 s: the queue's order across sites is not exact.
- The margin for a lost site protects each version's slots, not a rollout's time. With survivors near 90%, waves take minutes or stall.
- A fluid model has no tail. Predictions of 2 s were followed by longest waits of 4-5 s.
- A site that drains two of five workers at once sometimes finishes neither for 4 s, where others free the first in 1.3-2.5 s. That site then sets the rollout time.
- After the largest site is lost in a one-step cutover, the others' queues can stand for over a minute, with first tokens of 5-9 s.
