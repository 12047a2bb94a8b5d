# B258: A new leader forgets that a version loads more slowly than forecast

- **Status:** fixed
- **Found by:** a review of ecccb42
- **Tests:** `TestNextLeaderKnowsThatLoadsExceedTheirForecasts` in `internal/control/leader`
- **Changelog:** A change of leader no longer makes a rollout move clients to a slowly loading version too early.
- **Upgrade step:** none
- **Cost:** none

## Symptom

In the queueing model, 20 workers at 70% forecast 4 s and took 44 s. After a change of leader near the end of the first loads, 732 requests were refused, and none without it.

## Cause

The leader corrects the forecasts by the loads that it has timed, and keeps those times in memory. Its successor had none, or timed a load only from its own election.

## Fix

A leader that inherits a rollout does not time the loads that had begun. Until it has timed one, it takes the correction from the reports: a worker that has loaded the version
forecasts what that took, and the others forecast the earlier version's time. Logging the correction was rejected, because no leader times a load that spans an election.

A new leader also forgets the sites whose trial worker has returned to the old version. It repeats their turns, which costs only time.

## Verification

The test fails without the fix for an election before, just after and long after the first loads end. The bug was not shown on real processes.
