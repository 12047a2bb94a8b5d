# B87: The status overstates a hanging canary, and raises false alarms

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestHungCanaryDoesNotInflateItsShareOfTheTraffic` in `internal/control/leader`; `TestASlowCanaryMakesNoWorkerSlow` and `TestDiagnoseFleet` in `internal/health`
- **Changelog:** A version's share of the traffic is its share of the requests, and neither a slow canary nor a drained site raises a health problem.
- **Upgrade step:** `gulmora_control_version_traffic_share` is now a share of requests.
- **Cost:** Renewals grow by up to 1 kB (from the format).

## Symptom

A hanging canary with 0.8% of the requests showed as 12.5%. A slow canary raised `worker_slow`, and a drained site `error_rate_high`.

## Cause

The share was that of the open streams. A worker's speed mixed both versions, and a drained router's `no_lease` counted as an error.

## Fix

Routers report each cohort's request rate; open streams stand in while an older router serves. A worker that serves two versions' clients is not compared with others,
and `no_lease` does not count at a drained site. A router's own ejection of slow workers is unchanged, and can still raise `worker_slow`.

## Verification

There is no script, and the fix has run only in these tests.
