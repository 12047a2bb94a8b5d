# B233: A node replaces a good certificate with one that no peer accepts

- **Status:** fixed
- **Found by:** a review of ecccb42
- **Tests:** `TestNodeRefusesACertificateThatNoDialerAccepts` in `internal/net/pki`
- **Changelog:** A node refuses a certificate that lacks the name `node.gulmora.internal` or server authentication, and keeps its old one.
- **Upgrade step:** none
- **Cost:** none

## Symptom

After a renewal by an operator's own authority that left out the DNS name, a running worker accepted the files, and every new connection to it failed.

## Cause

A node verified its own certificate only as a client's.

## Fix

A node's certificate must also verify as a server's. Otherwise a running node keeps the old one, and a start fails with the cause.

## Verification

The test fails without the fix. On real processes `node wait` failed after that renewal without the fix, and passes with it.
