# B157: A new fleet on the disks of an earlier release locks its admin out

- **Status:** fixed
- **Found by:** a lead from independent testing, reproduced at dbf114e
- **Tests:** `TestRevocationsWithoutAnAuthorityHoldOnlyIfTheyAreNewerThanIt` in `internal/node/revocation`
- **Changelog:** A new fleet ignores the credential revocations that an earlier release stored on its machines.
- **Upgrade step:** none
- **Cost:** none

## Symptom

A fleet of 141606f had replaced and revoked `operator`. A new fleet was started on its machines as the recovery page describes, and every command failed with
"the certificate of admin operator is revoked".

## Cause

The fix of B123 compares the authorities that a node stored beside its revocations. Earlier releases stored none, so their revocations counted under any authority.

## Fix

Without that record, a node discards the credential revocations if their file is older than every authority that it trusts. They cannot cover a certificate of such an authority.
If a slow clock makes the node discard valid ones, the next registry returns them.

The revocations still count if the file was written or copied after the new `gulmora init`, or if the node trusts an external authority, whose key's age is unknown.

## Verification

The test failed without the fix. With real nodes, a new fleet on the disks of 141606f refused its admin before the fix. It serves after the fix, also on the disks of d2754fa.
