# B30: During an upgrade from d2754fa, a client ID's epoch can fall between keys

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestClientIDKeepsItsCohortBetweenKeysInAStateOfClusterVersion3` in `internal/router`; `TestRouterBelowTheOldestClusterVersionGetsNoLease` in `internal/control/leader`
- **Changelog:** A client ID counts on every key.
- **Upgrade step:** Upgrade to 4536d6f7 first, and let a rollout in waves that d2754fa began end.
- **Cost:** none

## Symptom

With a canary of d2754fa open, the epoch fell for 31 of 100 client IDs that changed to a plain key.

## Cause

d2754fa counts an ID only on `--client-ids` keys. Upgraded routers keep that rule until all of them can change together, while every client has one epoch.

## Fix

Nodes below cluster version 5 are refused, so a router has one rule, and no fence. The state machine still computes the rule and the fence, for stored logs and for routers of 4536d6f7.

That release had a partial fix. Once every control node and lease holder is upgraded, the rule also changes between waves, if the requests without an ID have the lowest epoch.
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
