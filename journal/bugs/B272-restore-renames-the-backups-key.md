# B272: A restore renames the backup's key, and its revocation leaves it valid

- **Status:** fixed
- **Found by:** independent testing of the fix of B245
- **Tests:** `TestRestoreKeepsTheNameOfTheBackupsKey`, `TestRecoveryKeepsBothKeysOfOneName` in `internal/control/state`
- **Changelog:** none: it completes the fix of B245.
- **Upgrade step:** none
- **Cost:** Of two keys with one original name, only the renamed one can be revoked alone.

## Symptom

A reverted group created `web` again, and one router stored that key. After a restore it had the name, so `key revoke web` exited 0 while the clients' key still worked.

## Cause

B245's fix gave the name to any reported key, also to one from the log that the restore replaced.

## Fix

In a restore the backup's key keeps its name. No rule can always tell which of the two keys clients use, so the revocation of a name also ends each key that a recovery renamed from it.
Such a key is recognized by its suffix, which comes from its own digest (B284 covers long names).

## Verification

Each test fails without its part of the fix. `B272_restore_renames_the_clients_key` and its control pass, and so does the script of B245.
