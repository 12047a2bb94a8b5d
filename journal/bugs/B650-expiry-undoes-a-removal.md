# B650: The expiry of a certificate undoes a removal

- **Status:** fixed
- **Found by:** a test on real processes, with `worker_certificate_lifetime: 10s`
- **Tests:** `TestExpiredCertificateUndoesNoRemovalAndNoRotation` in `test/access`
- **Changelog:** none, because no release has the bug
- **Upgrade step:** none
- **Cost:** none

## Symptom

A router and a worker were removed. The same `gulmora join` command, as a pod or a service manager repeats it, registered both again once their certificates had expired.
The router could then become a witness, and the worker counted in the gate. A worker that had missed a rotation got the new authority's signature on its earlier key.

## Cause

An expired certificate led to the code of a first join, which replaces a revoked key, and does not know which authority signed the earlier certificate.

## Fix

In a directory that has a configuration, a revoked key is an error, and so is a certificate that the token's authorities did not sign. Both need an empty `--dir`.
Between `switch` and `finish` a token still trusts both authorities, so an expired key can be signed again in that period.

## Verification

The test fails without either check.
