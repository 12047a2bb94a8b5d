# B30: During an upgrade from d2754fa, a client ID's epoch can fall between keys

- **Status:** partly fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestUpgradeBetweenWavesChangesTheRuleForClientIDsBehindAFence` in `internal/control/state`; `TestClientIDOnAPlainKeyWaitsForTheFenceOfTheNewRule` and `TestClientIDKeepsItsCohortBetweenKeysDuringAnUpgrade` (expected failure) in `internal/router`
- **Changelog:** If an upgrade from d2754fa ends during a canary or between waves, client IDs count on every key from then on, not only after that rollout.
- **Upgrade step:** Before an upgrade from d2754fa, let any canary end. Until its routers are upgraded, keep each user on one kind of key.
- **Cost:** Once in such an upgrade, requests with the ID of a moved cohort on a plain key wait for two renewals, or one TTL if a router is unreachable. They then add to the new version's load before the leader has planned for it.
- **Known issue:** While a control node or router of d2754fa runs during a canary or waves, a user who moves between a `--client-ids` key and another key can get a lower epoch, as in d2754fa; if requests without an ID have moved by then, that lasts until the rollout ends.

## Symptom

With a canary of d2754fa open, the epoch fell for 31 of 100 client IDs that changed to a plain key.

## Cause

d2754fa counts an ID only on `--client-ids` keys. Upgraded routers keep that rule until all of them can change together, while every client has one epoch.

## Fix

Once every control node and lease holder is upgraded, the rule also changes between waves, if the requests without an ID have the lowest epoch.
No request's epoch then falls. The entry opens a fence, which ends when every lease holder has seen it. Until then, a router with the new rule
delays the requests that one with the old rule would still serve at a lower epoch.

These were worked through for the rest, and not built:

| Option | Why not |
| --- | --- |
| Upgraded routers always use the ID | A user on one plain key gets the new epoch from an upgraded router, and then the old one from a router of d2754fa. That breaks an order which d2754fa keeps. |
| Change the rule although requests without an ID have moved first | Any user may have seen the new epoch on a plain key, so every cohort would have to move at once. |
| In that case, first give the lagging cohorts a higher epoch with their old version | It is correct, and a recovery does it behind a full stop of admission. Without that stop it needs a new kind of wave: the state, the leases and the planner all require the lagging cohorts to have the lower epoch. It was judged more likely to break the order for every fleet than to help the few that upgrade in that phase, whose users have had this fall since the wave. |
| Switch once every router is upgraded, although a control node is not | Routers must change at one instant, which only the log can order. A control node of d2754fa can lead at any time, and would drop the rule again. |
| Refuse requests on which the two rules differ | They fail for the whole bake, although they worked before the upgrade, and old routers still serve them. |
| Refuse waves until the upgrade ends | It does not cover an open canary, and can block a rollback. |

While a router of d2754fa serves split cohorts, no fix is possible, because that router causes the fall by itself. Denying it a lease would stop every site
at the first step of an upgrade, since routers are upgraded last.
New canaries are now refused under an old leader too, which narrows the trigger.

## Verification

`operator/epoch_falls_between_keys_during_upgrade` leaves one control node at d2754fa, and still shows the bug. In a copy that upgrades that node too,
the epoch fell for 19 of 100 client IDs without the fix, and for none with it. Both new tests fail without their part of the fix.
