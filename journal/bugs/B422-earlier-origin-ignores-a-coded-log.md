# B422: An origin that returns to the earlier binary lacks a confirmed push

- **Status:** fixed
- **Found by:** independent testing before the release of staging in memory
- **Tests:** `TestNoCodedLogIsWrittenUntilItIsPermitted` in `internal/model/store`
- **Changelog:** none, because no release had it
- **Upgrade step:** none
- **Cost:** below cluster version 6 a push waits for the whole version's fsync, as before

## Symptom

During an upgrade, an origin confirmed a push, was stopped with SIGTERM, and started with the binary of 4536d6f7. The version had 0 of 1 copies.

## Cause

The copy was a coded log, which that binary ignores, and a shutdown does not wait for the write-back.

## Fix

An origin writes coded logs only from cluster version 6, after which no node returns to that binary.

## Verification

With control nodes of 4536d6f7, the same steps on real processes leave no log, and 1 of 1 copies.
