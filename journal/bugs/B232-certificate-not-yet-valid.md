# B232: A node never uses a certificate that was installed before its validity began

- **Status:** fixed
- **Found by:** a review of ecccb42
- **Tests:** `TestCertificateThatIsNotYetValidIsUsedOnceItIs` in `internal/net/pki`
- **Changelog:** A node reads a refused certificate again every 10 s, so one that was not yet valid by its clock takes effect.
- **Upgrade step:** none
- **Cost:** An invalid file is parsed and logged every 10 s, not once.

## Symptom

A certificate from an operator's own authority began 8 s after its installation, as it can on a machine whose clock is behind. The router kept its old one, which would have expired.

## Cause

`reload.Value` parsed only content that had changed, but a certificate's validity also depends on the time.

## Fix

Content that did not parse is parsed again every 10 s.

## Verification

The test fails without the fix. On real processes the router's expiry metric showed the old certificate 24 s later without the fix, and the new one with it.
