# B311: A router of 141606f hides the upgraded routers' origins from a restore

- **Status:** fixed
- **Found by:** independent testing of d4604685
- **Tests:** `TestRouterOfAnEarlierReleaseDoesNotHideTheOriginsOfTheSameRegistry`, `TestRestoredNodeHasTheRoleOfTheNewestRegistry` in `internal/control/leader`
- **Changelog:** none: it completes the fixes of B228 and B288.
- **Upgrade step:** none
- **Cost:** none

## Symptom

A router of 141606f reported to a restore before the upgraded ones. A removed origin then stayed registered and stalled the recovery, and an added one was not registered.
Separately, a name that had been added again with another role kept the stale router's role.

## Cause

Both records had the same log index, so the first stayed, although an earlier release records no origins. A newer entry replaced only one of the same role.

## Fix

Of two records of one registry, the one with origins or a lineage ranks higher, and has its own idempotency key. A restored node takes the newest record's role.
If only routers of an earlier release have the newest registry, no record has its origins, and each running origin registers itself.

## Verification

Both tests fail without the fix. `B311_old_router_hides_newest_registry` passes, also with `--added`, and so does its control.
