# B184: After reverted control disks, one registration makes the override ignore the routers' registry

- **Status:** fixed
- **Found by:** independent testing of dbf114e
- **Tests:** `TestOverrideOfACopyThatOutranTheRoutersRegistryRestoresItsMembers` in `internal/control/leader`
- **Changelog:** An override after reverted control disks restores the routers and workers that were added since, also if a node has registered in the meantime.
- **Upgrade step:** none
- **Cost:** none

## Symptom

A router and a worker were added after a snapshot. The control disks returned to it, a joined worker registered, and the operator overrode. Both nodes stayed unregistered, and `status` showed no problem.

## Cause

The recovery took a router's registry only if its log index exceeded the surviving one's. The reverted group had kept logging renewals, so its next change had the higher index.

## Fix

A registry counts, whatever its index, if the router's position is not in the surviving lineage. A router that followed the reverted group has neither that nor a higher index, so its registry does not compete.

## Verification

The test fails without the rule. `recovery/override_ignores_records_of_outrun_registry` passes.
