# B20: `--canary` moves every client

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestCanaryNeitherMovesMoreCohortsNorOverloadsTheOthers` and `TestSheddingKeepsTheCanary` in `internal/control/leader`; `TestCanaryHasItsShareOfFewClients` in `internal/control/planner`; `TestStalledCanaryOutlastsAChangeOfLeaderBetweenRequestsWithIDs` in `internal/control/leader`
- **Changelog:** `--canary` limits the first wave whenever requests have client IDs, also with `--accept-shedding`, and takes only its share of a few IDs.
- **Upgrade step:** none
- **Cost:** If few requests have IDs, the bake can lack evidence and stall, where it used to run on all clients. Renewals grow by up to 1 kB (from the format).

## Symptom

The first wave moved all 257 cohorts if the requests with IDs were short, if a few IDs were too busy for the spare slots, or with `--accept-shedding`.

## Cause

An empty selection meant "no canary", and the shedding plan did not look for one.

## Fix

`needsCanary` decides that separately: only traffic without any client ID in about the last minute skips the canary. The first ID of a
rollout is logged (`RequireCanary`, from cluster version 5), because a stalled canary otherwise moved every client after a minute without one, or after a change of leader. Routers report each cohort's
request rate, so short requests count. The selection passes over cohorts that do not fit, and the rollout stalls if none does.

With few IDs, the selection preferred all cohorts that had traffic, so a 20% canary reached up to 41 of 60 IDs. It now takes its share of them, or 8.

## Verification

The first and the last test above fail on the code before their fixes.
`rollouts/canary_skipped_when_identified_requests_are_short` (8 of 257 cohorts at 5%) and `rollouts/canary_skipped_when_cohort_exceeds_spare_slots` (2 at 1%) pass.
The controls of these scripts pass.
