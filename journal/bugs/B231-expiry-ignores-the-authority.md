# B231: No alert precedes the expiry of an authority or an intermediate

- **Status:** fixed
- **Found by:** a review of ecccb42
- **Tests:** `TestExpiryIsThatOfTheFirstCertificateOfTheChainToExpire` and `TestExpiredAuthorityRenewsNothingButCanBeReplaced` in `internal/provision`
- **Changelog:** `GulmoraCertificateExpiring` also covers the authorities in a node's chain, and `certificate renew` fails once the fleet's authority has expired.
- **Upgrade step:** none
- **Cost:** none

## Symptom

Under an operator's intermediate with 10 days left, `gulmora_node_certificate_expiry_timestamp_seconds` gave 365 days. From that expiry on, no node can connect or start.
With an expired fleet authority, `certificate renew` reported success, and wrote certificates that nothing accepts.

## Cause

The metric read only the leaf, and signing does not check the signer's validity.

## Fix

The metric is the earliest expiry in the verified chain, and of several chains the latest. `certificate renew` refuses an expired authority, and names `rotate-ca`.

## Verification

Both tests fail without the fix. On real processes the metric gives 10 days. A fleet whose node and operator certificates had expired recovered through `certificate renew` and
`install-node`, and one whose authority had expired through the three steps of `rotate-ca`, with `--accept-outage` for `switch`.
