# B204: A rollout stalls between two waves while the new version refuses requests

- **Status:** partly fixed
- **Found by:** random small fleets in the planner's queueing model
- **Tests:** `TestOverloadedVersionGetsAWorkerIfTheOthersRequestsCanWait` and `TestLastCohortsDoNotKeepAWorkerFromAnOverloadedVersion` in `internal/control/planner`; `TestWavesOnFourFullWorkersRefuseNothing` in `internal/control/leader` (expected failure)
- **Changelog:** A rollout on a small, nearly full fleet no longer stalls between two waves with more clients on the new version than its workers can serve.
- **Upgrade step:** none
- **Cost:** The old version's requests can wait for several seconds while that worker reloads.
- **Known issue:** On about four restarting workers at 80% utilization, random arrivals can exceed the prediction, so that a rollout in waves refuses a few requests. With `rollout_queue_timeout: 0s`, that can happen at lower loads, most often on three workers from about 55%.

## Symptom

Of 400 random fleets of three to five workers at 75-85% utilization, 27 refused 9,689 requests together at dbf114e. Most had stalled, and kept refusing, although the old version had idle slots.

## Cause

A step that delays requests waits for a short queue. Once the new version's demand reached its slots, that queue could only grow, and a cohort cannot move back.

## Fix

If the new version has such a queue and no worker is loading, the old version releases a worker although its own requests must then wait. If it has only one left, the remaining cohorts move.

The first attempt only moved the last few cohorts, and left 11 of the 400 fleets with refusals. Lowering the least share of the queue timeout that a plan may use from 60% to 50% lets the test's
seed pass, but changed no total over 240 other such fleets, of which 3 refused 72 requests.

With a queue timeout of 750 ms, three workers at 55% refused 58 requests in 16 runs of the model, and eight workers at 65% refused 5. Letting the margin for random arrivals take all
idle slots, instead of half, left 56 and 2, and raised the refusals of three workers at 65% from 36 to 118.

The rest is arithmetic. Four workers of 16 slots at 80% have 51 streams, and 48 slots during each of four reloads of 20 s, so no plan has an idle slot to absorb random arrivals. The delay is then a random walk.
At 12.8 requests a second, its standard deviation is about 3.5 s after 80 s, on top of a mean of at least 5 s. A version that has one worker gets a quarter of the requests, and reaches that deviation in one reload.
A few runs in a hundred therefore reach the timeout of 20 s. Only a stall prevents that, and it would stop all the others too.

## Verification

The tests fail without the fix. One of the 400 fleets, of 64 slots at 80%, still refuses 9 requests. The bug was not shown on real processes.
