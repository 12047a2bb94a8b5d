# B160: After a restore, running nodes keep the backup's slots and address

- **Status:** fixed
- **Found by:** independent testing of dbf114e
- **Tests:** `TestRecoveryRestoresAddressesAndSlotsUnlessTheNodeHasRegisteredSince` in `internal/control/leader`; `TestRunningOriginRegistersAgainAfterARestore` in `internal/control`
- **Changelog:** An override or a restore keeps the addresses, sites and slots that nodes registered after the backup, and running origins that were added since.
- **Upgrade step:** none
- **Cost:** The routers' records count from cluster version 5. During a recovery, each node that watches the control group registers about every 5 s.

## Symptom

A worker had gone from 64 to 1,024 slots. After a restore it counted as 64, and a rollout committed with 16% of the slots verified. Workers that had moved were unreachable for good, and a new origin was missing.

## Cause

The recovery ignored a recorded member's address, site and slots, because the node was to correct them. A provisioned node does not change an entry that differs from its own, so as not to undo an operator's edit.

## Fix

The recovery takes those fields from the routers' newest registry before it ends, so the gate never uses the old ones. It keeps what a node has registered during the recovery.
Routers do not record origins, and their disks can be lost. So a node that finds the group in a recovery also registers again, if its entry was current before.

## Verification

Each test fails without its rule. `recovery/restore_reverts_worker_slots` and `recovery/restore_reverts_moved_workers` pass.
