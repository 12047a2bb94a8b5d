# B601: A new engine whose first sleep hangs delays its rollback by five minutes

- **Status:** fixed
- **Found by:** a review of the timeouts of a sleep
- **Tests:** `TestHungFirstSleepOfTheNewEngineDelaysARollbackByTheCopyTimeout` in `internal/worker`
- **Changelog:** none, because no release had sleeping engines
- **Cost:** none

## Symptom

With a simulated sleep that never ends, a worker served neither version for `swap_timeout`, although the old engine was asleep and intact.

## Cause

The timeout of a sleep came from the same process's first one. The engines of a preparation's last round stay awake, and at a low load that is every new engine.
Their first sleep is therefore the rollback, which is also when an engine upgrade is most likely to be faulty.

## Fix

The timeout comes from the worker's longest sleep, which the old engine has always supplied by then. It grows in proportion for larger weights.

## Verification

In virtual time, the test's rollback takes 35 s: the least timeout and a wake. Without the fix it exceeds the test's limit.
