# B118: A PEM file with a byte order mark is refused without the cause

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestChainThroughAnIntermediateLoadsWithOrWithoutByteOrderMarks` in `internal/provision`
- **Changelog:** Certificates and keys may have a byte order mark.
- **Upgrade step:** none
- **Cost:** none

## Symptom

Such a file was reported as having no PEM data.

## Cause

`encoding/pem` finds a block only at the start of a line.

## Fix

The marks are removed, also between concatenated files, for a node's credentials and a router's `client_tls`.

## Verification

With the removal left out, the test fails for the prefix U+FEFF.
