# B115: A worker named `operator` blocks the revocation of that credential

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestWorkerNamedOperatorDoesNotBlockThatCredentialsRevocation` in `test/access`
- **Changelog:** `certificate revoke operator` works even if a node has that name.
- **Upgrade step:** none
- **Cost:** none

## Symptom

After a worker joined as `operator`, the command refused with "a node's certificate cannot be revoked alone".

## Cause

The command takes a name without a credential record for a node's if one has it. The credential that `init` issues has no record.

## Fix

That name skips the check. A revocation never applies to a node's certificate, so the worker is unaffected.

## Verification

Without the fix the test's revocation is refused. There is no script.
