# B228: A restore drops an origin that was added again under its name

- **Status:** fixed
- **Found by:** independent testing of ecccb42
- **Tests:** `TestRestoreKeepsAnOriginThatWasAddedAgainAfterItsRemoval`, `TestUpgradedRouterAddsTheOriginsToItsRecord` in `internal/control/leader`
- **Changelog:** An override or a restore keeps every origin that a router has recorded, also a stopped one, or one that was removed and added again.
- **Upgrade step:** none
- **Cost:** A router's epoch record lists the origins.

## Symptom

An origin was removed, and added again after the backup. After the restore it ran unregistered. The other origin's new disk was ready without asking it, and the second replacement lost a confirmed push.

## Cause

Origins returned only through their own registration, which the backup's record of the removal refused.

## Fix

Routers record the origins too, and a recovery restores them as it does workers. An upgraded router adds them to its record with the first state that it receives.

Control nodes are not recorded, because a recovery would then register lost ones. One that was added again is unready, and its status names `gulmora node add`.

## Verification

Each test fails without its part of the fix. `B228_restore_drops_origin_added_again` and its control pass.
