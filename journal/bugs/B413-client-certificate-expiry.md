# B413: Nothing reports the expiry of the certificate that clients see

- **Status:** fixed
- **Found by:** independent testing of 4536d6f7
- **Tests:** `TestRenewalIsOverdueBeforeTheFirstExpiryInTheChain` in `internal/router/clientapi`; `TestDiagnoseFleet` in `internal/health`
- **Changelog:** The expiry of `client_tls` has a metric, an alert, and the health problems `client_certificate_expiring` and `client_certificate_expired`.
- **Upgrade step:** Install the new `deploy/prometheus/alerts.yaml`.
- **Cost:** none

## Symptom

Every client failed its handshake, while `status` reported no problem and `/readyz` passed.

## Cause

Only the node's own certificate had a metric.

## Fix

A router reports the first expiry in its chain once a quarter of that certificate's lifetime, and at most 30 days, is left. A fixed period would always warn for
six-day certificates. A goroutine of its own rereads the files, because a lease renewal must not wait for a disk. `/readyz` still passes: a load balancer that does not verify the certificate can serve on.

## Verification

Without the health check, `TestDiagnoseFleet` fails. `reports/client_certificate_expires_unreported` passes.
