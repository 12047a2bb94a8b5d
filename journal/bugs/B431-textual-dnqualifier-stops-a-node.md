# B431: A node does not start if its certificate's dnQualifier is no number

- **Status:** fixed
- **Found by:** independent testing of the revocation of nodes
- **Tests:** `TestOnlyANumericQualifierIsTheGenerationOfANode` in `internal/net/pki`
- **Changelog:** none: no release read that attribute.
- **Upgrade step:** none
- **Cost:** none

## Symptom

A worker whose certificate was from an external authority, with `dnQualifier=Zm9v`, exited with `strconv.ParseUint: parsing "Zm9v"`. 4536d6f7 ignores that attribute, so an upgrade would have stopped the node.

## Cause

The attribute now holds a node's generation, but other authorities put any text in it.

## Fix

Such a certificate has generation 0, so any removal of its node revokes it.

## Verification

On real processes, the worker starts and registers. Another one with an external certificate was removed, added again, and served with the `dnQualifier` that `node add` printed.
