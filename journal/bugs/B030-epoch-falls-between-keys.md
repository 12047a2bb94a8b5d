# B30: During an upgrade from d2754fa, a client ID's epoch can fall between keys

- **Status:** open
- **Found by:** independent testing of 141606f
- **Tests:** `TestClientIDKeepsItsCohortBetweenKeysDuringAnUpgrade` in `internal/router` (expected failure)
- **Changelog:** none
- **Upgrade step:** Before an upgrade from d2754fa, let any canary end. Until its routers are upgraded, keep each user on one kind of key.
- **Cost:** none
- **Known issue:** If a canary or waves begin before the last control node and router of d2754fa are upgraded, a user who moves between a `--client-ids` key and another key can get a lower epoch until that rollout ends, as in d2754fa.

## Symptom

With a canary of d2754fa open, the epoch fell for 31 of 100 client IDs that changed to a plain key.

## Cause

d2754fa counts an ID only on `--client-ids` keys. Upgraded routers keep that rule until all of them can change together, while every client has one epoch.

## Fix

None. These were worked through and not built:

| Option | Why not |
| --- | --- |
| Upgraded routers always use the ID | A user on one plain key gets the new epoch from an upgraded router, and then the old one from a router of d2754fa. That breaks an order which d2754fa keeps. |
| Change the rule once every router is upgraded | If requests without an ID have moved first, a user has seen the new epoch on a plain key, and the ID's cohort is behind. Otherwise the change needs a fence across routers, which a d2754fa leader cannot grant. |
| Refuse requests on which the two rules differ | They fail for the whole bake, although they worked before the upgrade, and old routers still serve them. |
| Refuse waves until the upgrade ends | It does not cover an open canary, and can block a rollback. |

While a router of d2754fa serves, no fix is possible, because that router causes the fall by itself. Once all routers are upgraded, a fence could end it for cohorts that lead the requests without an ID.
New canaries are now refused under an old leader too, which narrows the trigger.

## Verification

`operator/epoch_falls_between_keys_during_upgrade` still shows the bug, and its control passes.
