# B284: `key revoke` also revokes a renamed key whose name only shares 54 bytes

- **Status:** fixed
- **Found by:** a review of fcc7758
- **Tests:** `TestRevocationSparesARenamedKeyThatOnlySharesAPrefix` in `internal/control/state`
- **Changelog:** none: it completes the fix of B245.
- **Upgrade step:** none
- **Cost:** The suffix of a renamed key whose name had over 54 bytes is not the start of its digest.

## Symptom

Two keys had names that differed only after byte 54, and a restore had renamed a second key of the first name. Revoking the second name gave that key's clients 401.
Revoking the bare prefix, or a name with a typing error after it, succeeded and left the key of the full name valid.

## Cause

B272's fix recognizes a renamed key by formatting the name again. The format keeps 54 bytes of the name, and its suffix depended only on the key.

## Fix

If the name is truncated, the suffix is a hash of the key's digest and the whole name. Only the unreleased cluster version 5 renames keys.

## Verification

The test fails without the fix. On a lab, after such a restore and the revocation of the other name, fcc7758 answered the renamed key with 401. The fix answered 200,
and 401 after the revocation of the key's own name.
