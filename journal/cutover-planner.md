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

An independent audit led to two further rules. Each has a planner test that failed first, and one run with fake engines.

| Rule | Without it | With it |
| --- | --- | --- |
| A rollback does not wait for a worker whose load takes over two reloads | 67 s on four vLLM workers with 0.3 s swaps, one of which was restarting for an audit | 1.8 s with 1 s swaps (`rollback-in-audit.yaml`) |
| A bake leaves the old version half of the workers | A 10% canary on an idle fleet took 7 of 8, and later traffic waited 7 s | 4 of 8, and 0.14 s (`idle-bake.yaml`) |

## Full fleets and stuck drains

A second round traced each plan in the model, and each second of the clients' history on real processes. "Model" is `TestMeasureCutovers` or `TestMeasureCutoverFaults`, from seed 200.

| Cause | Change | Before | After |
| --- | --- | --- | --- |
| One queued request stopped all of a site's migrations. Three of five workers cannot hold 65% of five, so such a site had a queue until the commit. | The site's first drain claims slots for its streams, ahead of new requests | `small-sites.yaml`: one site's first drain ended after 7.5 s; rollout 10.8 s, rollback 6.9 s | All within 2 s; 5.2 s and 5.9 s |
| That drain then also took all prefill | It yields prefill once a request has waited for 1 s | Longest first token in a dispatcher test: 6.1 s | Under 2.1 s |
| On 12 sites most spilled attempts were refused, and the oldest request then asked one peer after another, for 2-3 s | A refused request waits 300 ms for its own site | `one-step.yaml`, 12 sites: longest first token 4.2 s, 9,596 refusals | 3.4 s and 4,670 |
| Routers measure prefill by the time to a first token, which doubles on packed workers. The planner then predicted a long delay, and waited. | While workers have assignments, the estimate rises with a time constant of 5 min | Model, 55%, no IDs: 22 s with 1 s swaps, and 36 s with 4 s | 4.0 s and 7.0 s, measured together with the first row |
| In a full fleet, the only step overloaded the new version by one worker. With one or two workers, that is a delay of half a reload or more. | The version with less delay queues: an early release, or a queued wave | Model, 90%, 180 s restarts: stalled | 3,079 s and 47 waves, with 12.7 s of delay |
| A lost site blocks the gate for 10 s, and a blocked plan returned loading workers to the old version, which cost a second reload. | Only drains are revoked, until the rollout stalls | With the previous row, `faults.yaml`, waves, largest site lost in the drain: two stalls, over 350 s, first tokens up to 17 s | No stall, 211 s, 7.1 s |
| The last old worker waits for its longest stream. The plan assumed the median of that maximum. | It assumes the 90th percentile, and a small fleet uses as little as 60% of the queue timeout | Model, three workers at 80%: the rollback refused 33-36 requests | It stalls |
| The longest first token is about 1.7 times the fluid prediction | The last of several waves uses 60% of `max_delay` | Model, 80%, IDs, 8 s swaps: 28 s, with 4.6 s of delay | At 50%: 41 s, with 2.4 s |

**Three workers at 80% do not fit the queue.** Two workers carry the load until the last old stream ends, which takes 60-90 s. They serve 83% of it, which adds 10-15 s of delay.
The first worker alone serves 42% for about 11 s, which adds 5 s, and the standard deviation of the sum is about 4 s. The timeout is 20 s. The plan fits up to 76%.

**The queue after the loss of a large site is arithmetic.** In `faults.yaml` the survivors have 336 slots for 290-305 streams, and the last old worker keeps 24 of them
for a minute. The history showed all other slots in use. The lease's 10 s leave about 170 queued requests, and the spare slots remove 1-3 a second.

All ten `largest-site` cases of `faults.yaml` then ran once, four at a time on four cores. None stalled: one step took 19-29 s, and waves 147-270 s. Two had failures at other
sites. The load generator reported an overloaded host in both, but each shows a defect of its own:

- `one-step/largest-site/reload` refused 115 requests. The rollout's queue timeout ends 20 s after the last assignment, and the queue was still 5 s long and shrinking.
  The other one-step cases probably end before that instant.
- `waves/largest-site/load` refused one. The new version's queue reached 20 s while the old version's was short. The likely cause is that routers report one queue for
  both versions, and the planner subtracts that backlog from all cohorts equally.

`full-fleets.yaml` checks three points of the sweep on real processes, with no failed request: three workers at 70% took 17 s, two sites of three at 80% took 13 s, and
waves of 15 s swaps at 90% took 257 s, with first tokens of up to 8 s.

## The sweep

`go test ./internal/control/leader -v -run 'TestMeasureCutover' -model-seeds 1 -first-model-seed 100` runs the real leader against a model of
streams, with prefill, migration and a queue, but without message delays. It had 132 cases of 40-90% utilization, 1-180 s loads, 3-720 workers, 1-40 s
streams, skewed lengths and clients, pinned streams and mixed fleets, and 96 of a fault in mid-cutover. None refused a request. It found:

- Client IDs made a rollout at 40-55% slower than none: a small wave went first, and the rest then waited for no delay.
- A fleet of three workers stalled at 65%, because it had no spare one.
- A first batch of fewer workers than sites (12 x 5 at 80%) takes two swaps until every site has served. That is the floor.
- At 90%, waves of 180 s stalled intermittently: the idle slots are within the noise of the load.

Each of 40 mutations of the planner's rules fails a test; the mutations were applied with `go test -overlay`, and are not committed.

Three further seeds (700, 800 and 801) ran all 140 cases and 144 faults. No fault case refused a request. Two other runs did: 85 requests at 90% with 180 s restarts, and one in a
fleet of 32 slots at 80%. In both, random arrivals exceed the idle slots. With client IDs, only three workers or 32 slots at 80% stall. Without them these stall too, because
`(1 - first round's slots / demand) x reload` exceeds the queue's 17 s: 180 s restarts from 55%, 30 s swaps from 80%, half of the workers restarting, and all streams pinned.
Three rollbacks stall for 19-92 s directly after their rollout: at 90% with 15 s swaps and in the fleet of 32 slots, where its queue remains, and at 80% with 30% of the streams pinned,
probably because those are then spread over all workers.

A drain's time was rounded up to the next age limit, by up to 41%. Interpolating it shortened two of six rollbacks at 65% with 30% pinned, from 15.9 and 17.9 s to 6.4 and 7.7 s.

## The last site's first round

A site whose report came last sometimes got no worker of the first round, and served its own first token one swap later: 14.6 s in one `long-prompts.yaml` run.
The first guess was that a rise of the load took the one worker that is kept for it. Commit 5c017c1 kept its whole share, did not help, and was reverted.

A trace of every plan showed that the last sites' workers were chosen out of order. A worker reports a complete copy before it has inspected the files, and so has no forecast
at the instant at which its site passes the gate. The leader assumed 3 minutes, and the planner releases slow workers last. The model always gave a forecast, which hid this.
Such a worker now gets the median forecast of the others, or its own for an unchanged profile if that is longer. With the gap in the model, the test's rollout took 14.6 s
before the change, and under 10.5 s after it, with 3 s of staging.

## Refusals in a burst

The five `waves/burst` cases of `faults.yaml` once refused 61-945 requests, four of them on an overloaded host. The guess was a defect of the planner, and no trace shows one.
On the same code, with a core for each fleet, they refused none, nor did 12 cases with new seeds and bursts of 30 and 90 s. The longest first token took 11.4 s.
With half a core for each, nine of those 12 had failed when the run was stopped: generators ran 2-11 s late, control groups lost their leaders, and nearly all refusals were `no_lease`.

## What failed

- **Committing a rollback before any worker is ready.** It ends the bad version a swap earlier, but no client gets the old one sooner, and the longest first
  token rose from 2 s to 5-7 s in the model.
- **Ignoring a queue that already exists.** After the loss of a site left the others 87% full, each plan accepted another wave with up to 17 s of delay.
- **Forecasting that queue's decline.** With 2% of headroom it takes ten minutes, so the forecast never ended. It now assumes a short queue, and the plan waits for one.
- **Starting the later drains 1.8 s early, instead of 0.8 s.** A draining worker is no target, and the old engines' prefill already limits the packing: 8 engine-seconds
  for each worker with Mooncake's prompts. The second batch drained no sooner, and the model's delay rose by 0.1-0.3 s. The p99 rose by 3.0 and 3.2 s in one run, against 3.2 and 3.7 s, but at a lower load.
- **Keeping a site's last old worker while the new version has enough slots.** In `main-job.yaml`, a release that starts 15 s after a cutover stages in
  55-60 s instead of 51. The slowest site took in about 4 MB more than the others, which is 8 s of its scaled link; offers and probes were 0.3 MB. The guess was
  that the last packing steps, which cross sites, cause it. One run each: 6,496 migrations and 59.0 s without the rule, and 6,254 and 60.5 s with it. Reverted.
  Not yet examined: migrations that other sites refuse or that overrun, each of which sends its prompt again.

## Limits

- With Mooncake's prompts the p99 first token rises by 2.0-3.9 s, against a target of 3. Cold prefill needs half of the engines, the first swaps free
  under a third, and the next follow only as old streams end. A fluid estimate of that floor is 3 s.
  The slowest requests have a long prompt, or follow one from the site's other router: a router sees only its own backlog on an engine.
- The margin for a lost site protects each version's slots, not a rollout's time. With survivors near 90%, one worker reloads at a time, so waves take minutes.
- A fluid model has no tail. Predictions of 2 s were followed by longest waits of 4-5 s.
- After the largest site is lost in a one-step cutover, the others' queues can stand for over a minute, with first tokens of 5-13 s.
- `long-prompts.yaml` on 12 sites probably needs more than 8 cores. In two runs the control group lost its leader and leases lapsed, and the second took 30 s and refused 405 requests.
