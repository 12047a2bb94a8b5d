# B94: `init` overwrites keys from the operator's own authority, and a chain is refused

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestNoCommandReplacesTheFilesOfAnExternalAuthority`, `TestInitializeKeepsAKeyThatAwaitsItsCertificate`, `TestRenewalKeepsAnAdditionalTrustedAuthority` and `TestChainThroughAnIntermediateLoadsWithOrWithoutByteOrderMarks` in `internal/provision`
- **Changelog:** No command replaces a key or certificate from your own authority, and `tls.crt` may be a chain.
- **Upgrade step:** none
- **Cost:** none

## Symptom

After a change of a worker's site, `init` replaced its key with one that no node trusted. Nodes refused a chain through an intermediate, and the next
`init` replaced every key.

## Cause

Any certificate that did not load, or had another identity, was issued again. `parseMaterial` verified without intermediates.

## Fix

`Authority.Issue` replaces only a certificate whose issuer is a fleet authority, and no key without a certificate. It keeps other roots in `ca.crt`.
`init`, `certificate renew` and `rotate-ca` check every holder before they write one. Adding a removed node again deleted its `tls/` directory, which
now also spares such files. `certificate operator` and `node token` fail if no control node trusts the fleet directory's authority.

## Verification

Each test failed without the fix. `operator/init_overwrites_key_of_own_authority` passes with and without `--intermediate`, and so do its controls.
