# B863: The residency check passes if the other regions log nothing

- **Status:** fixed
- **Found by:** independent testing of regions, before their release
- **Tests:** `TestResidencyFollowsTheWorkersRecords` in `internal/lab/checker`
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** none

## Symptom

`lab check --worker-logs` passed with empty logs, or without `log_requests`, at every worker outside the region. Only those logs can show a violation.

## Cause

`unrecorded_region` required one record of the region, from any worker.

## Fix

A worker's start record now has `log_requests`. From the first regional request on, every worker must have run with it, and have dropped no log line.

The checker still cannot see a request that reaches only a router of another region, which refuses it. The router's tests cover that.

## Verification

Four of the test's cases pass the earlier rule.
