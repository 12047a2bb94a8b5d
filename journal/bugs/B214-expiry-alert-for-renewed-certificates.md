# B214: The alert on expiring certificates fires for good if joined workers' lifetime is under 30 days

- **Status:** fixed
- **Found by:** a review of the alerts, after a lead from independent testing
- **Tests:** `deploy/prometheus/alerts_test.yaml`
- **Changelog:** `GulmoraCertificateExpiring` ignores a certificate that is being renewed.
- **Upgrade step:** Install the new `deploy/prometheus/alerts.yaml`.
- **Cost:** The alert needs 10 minutes of samples.

## Symptom

With a `worker_certificate_lifetime` of a week, the alert never cleared, and so could not announce the expiry of any other certificate.

## Cause

It took the earliest expiry of all nodes.

## Fix

It takes only those that have not changed in 10 minutes. A joined worker renews every 3 to 5 minutes.

## Verification

The rule's test has such a worker, and failed without the fix.
