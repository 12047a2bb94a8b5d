# B209: An override reverts the slots that a worker registered in a reverted group

- **Status:** fixed
- **Found by:** independent testing of 0bde4bb
- **Tests:** `TestOverrideKeepsTheSlotsThatAWorkerRegisteredInARevertedGroup` in `internal/control/leader`; `TestNodeRegistersAgainUntilARegistryShowsItsEntry` in `internal/control`
- **Changelog:** An override keeps an address or slots that a node registered after the control disks were reverted.
- **Upgrade step:** none
- **Cost:** A node registers about every 5 s until it receives a registry with its entry.

## Symptom

A worker restarted with 1,024 slots in a reverted group. After the override it counted as 64, and a rollout committed with 16% of the slots verified.

## Cause

The fixes of B160 and B184 together: the routers' registry from the lost history replaced the entry, and only registrations during the recovery were spared.

## Fix

The recovery spares every registration, join and removal whose log index exceeds that of the routers' registry. A reverted group that has not reached that index is covered by the node,
which repeats its registration until a registry shows it. The start of the reverted branch is no usable bound, because a backup's last branch looks the same and is older than the record.

## Verification

Each test fails without its rule.
