# B244: At high utilization a canary cancels its own loads, and neither commits nor stalls

- **Status:** fixed
- **Found by:** independent testing of ecccb42
- **Tests:** `TestPeaksOfAConstantLoadCancelNoLoadsOfACanary` in `internal/control/leader`; `TestLoadingWorkersReturnForARiseOfTheLoadButNotForAPeak` in `internal/control/planner`
- **Changelog:** A brief peak of the load no longer cancels the loads of a rollout or a canary.
- **Upgrade step:** none
- **Cost:** After a small rise of the load, workers return to the old version only once requests wait 1.5 s, or the 15 s average has risen too. A step from 55% to 75% in a bake with 180 s starts, which exceeds the margin, refused 3,880 requests in 8 seeds of the model, and 2,506 before.

## Symptom

On 12 workers at 70-80% utilization with 30 s starts, `--canary 1%` had no wave after 200 s, and stayed `staging`. One worker was assigned the two versions in turn, and never finished a load.
In the queueing model, starts of 180 s gave no wave in 1,100 s and over 200 loads. Spare workers also reloaded about 20 times in three minutes of a bake.

## Cause

The planner's demand follows every peak. One peak returned a loading worker to the old version, although that takes a whole load too, and the next plan took it again.
A worker that was loading the old version also counted as spare while that version's requests already queued for it.

## Fix

Unless a queue has built up, or the peak exceeds three standard deviations, a worker that must reload returns only for the smoothed demand. A drain is still revoked at a peak, because that costs nothing.
Before a rollout's first wave, no worker is taken from an old version that has a queue. B261 limits the attempts that remain.

The first attempt ignored peaks of any size, which delayed the response to that step and refused 5,247 requests.

## Verification

The test fails without either part. On real processes, the case that showed the bug had its first wave after 93 s, with no canceled load.
At 87% with 180 s starts, the model's canary still has no wave after 1,100 s, and is `stalled` for a part of that time.
