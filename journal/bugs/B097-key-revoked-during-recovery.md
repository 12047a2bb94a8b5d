# B97: A key that is revoked during a recovery returns

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestKeyCommandsWaitInARecoveryForTheKeysOfEveryRouter` in `internal/control/leader`
- **Changelog:** During a recovery, `key` commands wait until every router has reported its keys.
- **Upgrade step:** none
- **Cost:** Keys cannot change while a recovery waits for a router. No lease is granted in that time.

## Symptom

`key revoke web` exited 0 after a restore, while a router was down. That router then returned a newer key of the same name, which worked.

## Cause

The command resolved the name in the backup's keys.

## Fix

The leader does not log a revocation, creation or import of keys until every router has reported or is drained. The command retries for 30 s, and then names those routers.

## Verification

Without the check the test fails. `recovery/key_revoked_during_recovery_returns` passes.
The control runs pass too.
