# B40: With 10,000 revoked keys, a restore erases the newest revocation

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestRestoreOfAFullListKeepsTheNewestRevocations` in `internal/control/state`
- **Changelog:** A full list of revoked keys drops its oldest entries, also when a restore merges two lists.
- **Upgrade step:** none
- **Cost:** none

## Symptom

After two restores of a backup with 10,000 revocations, a key that was revoked later worked again.

## Cause

A merge treated the other list's digests as the oldest, and cut them. In a recovery they are the newest. Nodes and routers merged each registry in the same way.

## Fix

Either list may be the newer one, so the merge finds the order from their overlap. A digest before the first common one is older than a full list, and any other is newer.
Without an overlap, a list that revokes a key which the other still has is the newer one. The state machine keeps the old order below cluster version 5.

A log index for each digest would need no inference, but every node's file would change its format.

## Verification

Without the fix the state rejects the newer report as adding nothing. `recovery/restore_evicts_newest_key_revocation` and its control pass.
