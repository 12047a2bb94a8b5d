# B510: Routers race for the idle slots of low priority

- **Status:** fixed
- **Found by:** a comparison of slot claims with 4536d6f7, before their release
- **Tests:** `TestRoutersSeldomRaceForTheIdleSlotsOfLowPriority` in `internal/router`
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** A full worker with a stream of low priority sends each router a frame for each change of its load.

## Symptom

With six routers and a flood of low priority, routers retried 1,368-1,579 of about 4,300 attempts. 4536d6f7 retried 272. With two routers there was no difference.

## Cause

A full worker stopped announcing its load at once to the routers that get credits. A credit counts preemptible slots as free, so those routers learned
up to 25 ms late that the worker had no idle slot.

## Fix

The worker announces its load at once while it has a preemptible stream.

## Verification

The test's site, in virtual time, has 295 retries, and completes as many requests of low priority as before.
