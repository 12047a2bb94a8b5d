# B239: Revoked join tokens fill the credential limit, and `node token` fails for good

- **Status:** fixed
- **Found by:** independent testing of ecccb42
- **Tests:** `TestRevocationOfAJoinTokenEndsWithTheTokenAlsoAfterARestart` in `internal/node/revocation`, `TestRevokedJoinTokenIsKeptOnlyUntilItsExpiry` in `internal/router/keyring`, `TestRevokedNamesDoNotCountTowardTheCredentialLimit` in `internal/control/state`
- **Changelog:** A revoked join token leaves the registry after its expiry, and revoked names do not count toward the limit of 4,096 credentials.
- **Upgrade step:** none
- **Cost:** Nodes write one more file, `revocation-expiries.json`.

## Symptom

A fleet revoked each join token after its use. After 4,096 of them, all expired, `node token` failed with the limit of credential names.

## Cause

The group deletes an expired token, but nodes kept its revocation without the expiry. Since B151 routers and origins return such a revocation at any time, and it then never expired.

## Fix

Nodes store and report a revocation's expiry, and forget an expired one that the registry lacks. From cluster version 5 the limit counts only unrevoked names, which also covers
the entries that nodes of earlier releases return without an expiry.

## Verification

Each test fails without its part of the fix. `B239_revoked_tokens_exhaust_credential_limit.py` passes: about 50 entries remain while tokens are made.
