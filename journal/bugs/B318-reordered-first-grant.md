# B318: A router whose first grant arrives after a newer state answers a revoked key with `no_lease`

- **Status:** fixed
- **Found by:** independent testing of 41a4b64
- **Tests:** `TestReorderedGrantCountsAsTheFirstLease` in `internal/lease`
- **Changelog:** A router that starts while the desired state changes answers a revoked key with 401, not 503 `no_lease`.
- **Upgrade step:** none
- **Cost:** none

## Symptom

After 32 of 60 restarts during key commands, a router served valid keys, but answered a revoked key with 503 `no_lease`.

## Cause

A grant that arrived after a newer desired state extended the lease, but did not count as this process's first lease.

## Fix

It counts.

## Verification

The test fails without the fix. `B318_reordered_first_grant` and its control pass, in 30 restarts each.
