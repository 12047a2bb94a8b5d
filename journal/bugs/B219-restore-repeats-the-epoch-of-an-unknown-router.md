# B219: After a restore, the epoch falls if every known router was cut off before a new one served

- **Status:** fixed
- **Found by:** independent testing of 0bde4bb
- **Tests:** `TestRecoveryExceedsTheEpochsOfARouterThatNoSurvivorKnows` in `internal/control/leader`
- **Changelog:** No epoch repeats or falls after an override or a restore, even if only a lost site knew the routers that served it.
- **Upgrade step:** none
- **Cost:** Every recovery now gives epochs of ten digits.

## Symptom

The only known router was cut off. A new site served epochs 2 to 4, and was lost with the control disks. After the restore, the same client got epoch 3 with another version.

## Cause

B137's fix kept small epochs if every known router had held a lease since before the loss. Such a router need not know the routers that were added later.

## Fix

Every recovery continues from the Unix time. The age of the last lease is no alternative: a router cannot tell its own partition from the loss.

## Verification

The test fails with the exception.
