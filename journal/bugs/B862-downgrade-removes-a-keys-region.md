# B862: After a return to v0.5.0, every site accepts a regional key

- **Status:** fixed
- **Found by:** independent testing of regions, before their release
- **Tests:** `TestRegionalKeyIsInvalidWithoutItsRegion` in `internal/core/apikey`
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** A regional key, or an invalid one, costs a second SHA-256 of 38 bytes.

## Symptom

A fleet was upgraded, and got a key of region `eu`. Every node then returned to 4536d6f7, with the backup from before the upgrade. A router in `us` accepted the key, and `status` reported no problem.

## Cause

A restore takes newer keys from the routers' disks. The earlier binary ignores the field, and only a newer control group refuses such routers a lease.

## Fix

The digest of a generated regional key covers a prefix with a NUL byte, which no header can contain. A binary that does not know regions answers 401.
A key that `key import` adds with a `region` and the plain digest of its secret lacks this protection.

Rejected: a transformation of the digest in the control state, which would cover imports too. A revoked digest would then be valid again if imported with another region.

## Verification

With the same steps, the router of 4536d6f7 answers 401.
