# B123: Another fleet's revocations revoke this fleet's admin in a recovery

- **Status:** fixed
- **Found by:** independent testing of 6c7ca13
- **Tests:** `TestCredentialRevocationsHoldOnlyUnderTheirAuthority` in `internal/node/revocation`
- **Changelog:** A node discards the credential revocations that it stored under another certificate authority.
- **Upgrade step:** none
- **Cost:** One more small file, `revocation-authorities.json`, in a data directory that has revocations.

## Symptom

A reused worker disk had another fleet's revocation of `operator`. A restore merged it, locked out the only admin, and never ended, because its requester seemed revoked.

## Cause

The stored revocations named no authority.

## Fix

A node stores the public keys' digests of the authorities that it trusts beside its revocations. If it later trusts none of them, it discards the credentials, also those in a router's copy of the keys.
That loses nothing after a rotation either, since the revoked certificates are then invalid. Revoked API keys stay. B157 covers a disk that only earlier releases have used.

## Verification

Without the comparison the test fails. `recovery/foreign_worker_disk_revokes_admin` passes, also with `--new-fleet`.
The control runs pass too.
