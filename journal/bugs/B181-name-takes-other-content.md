# B181: A version name can take other content after a recovery, or after 8,192 removals

- **Status:** fixed
- **Found by:** a review of docs/models.md against the limits of the control group
- **Tests:** `TestNameThatOnlyTheLostLogHadKeepsItsContent` in `internal/control/leader`; `TestNameKeepsItsContentAfterItsTombstoneIsDropped` in `internal/control/state`
- **Changelog:** A version name keeps its content after an override or a restore that lost it, and however many versions are removed.
- **Upgrade step:** none
- **Cost:** It needs cluster version 5. A router's epoch record and the control state grow by about 20 bytes for each name, and twice that in `epoch.json`.

## Symptom

A name that was pushed after the backup accepted any content after the restore. So did a removed name, once 8,192 later versions had been removed.

## Cause

Only the registry bound names. Routers recorded only its members, and it keeps a bounded list of tombstones because every node receives it.

## Fix

Routers record a hash of each name with the start of its digest, and a recovery stores their union outside the registry. A dropped tombstone goes there too. A registration waits for the end of a recovery.

Restoring the names as tombstones was rejected, because origins would treat those versions as removed. Registering them again would keep origins unready if their copies were lost too.
A name that no reporting router has seen cannot be known.

## Verification

Each test fails without its rule. The bug was not shown on real processes.
