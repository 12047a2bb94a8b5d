# B54: A recovery at the documented limits never ends

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestLeaderAcceptsARenewalWithTheLargestRegistryAndKeySet` in `internal/control`
- **Changelog:** A recovery ends also with 16,384 nodes and 10,000 API keys.
- **Upgrade step:** none
- **Cost:** none

## Symptom

After a restore, no router got a lease, and `status` said to start a router that was running.

## Cause

During a recovery, a renewal has the router's members and keys: 4.4 MB, above the limit of 4 MiB. The router logged only the first of its consecutive errors.

## Fix

Renewals have their own limit of 64 MiB, that of a snapshot. Only routers and control nodes may send them, and the logged part stays limited to 1 KiB. A router logs each different refusal.

## Verification

With the old limit the test fails. `dependencies/recovery_exceeds_message_limit` passes: the router serves 5 s after the drain.
The control run passes too.
