# B81: After a restore, `certificate list` shows a working admin as revoked

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestRecoveryListsCredentialsThatWereIssuedAfterTheBackup` in `internal/control/state`
- **Changelog:** After a restore, `certificate list` has the credentials that were issued after the backup.
- **Upgrade step:** none
- **Cost:** none

## Symptom

A credential that was revoked and issued again after the backup worked, and was listed as revoked.

## Cause

Workers report only a generation, which reads as revoked. A router's full entry has the same generation, and so was not merged. A credential that was never revoked was left out for the same reason.

## Fix

At cluster version 5 a recovery takes a router's entry if it has a role and the same generation. Only routers keep roles, so this needs one router with its disk.

## Verification

The test fails at cluster version 4. `recovery/certificate_list_shows_valid_admin_as_revoked` and its control pass.
