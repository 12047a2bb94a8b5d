# B245: An override after a new `init` drops the clients' `default` key

- **Status:** fixed
- **Found by:** independent testing of ecccb42
- **Tests:** `TestRecoveryKeepsBothKeysOfOneName` in `internal/control/state`
- **Changelog:** An override or a restore keeps a key from the routers whose name the group has given to another key, as a new `init` does with `default`.
- **Upgrade step:** none
- **Cost:** The group's own key gets a suffix, and stays valid. It needs cluster version 5.

## Symptom

The control disks and the fleet directory were lost. After a new `init` and an override, every client of the first key got 401, and the routers overwrote their record of it.

## Cause

The founding state had its own key called `default`, and the recovery skipped a reported key whose name was taken.

## Fix

Both keys stay valid, because each was confirmed. In an override the reported one keeps the name (B272), so that usage records and `key revoke` still mean the key that clients have.

## Verification

The test fails without the fix. `B245_override_after_new_init_drops_default_key` and its control pass.
