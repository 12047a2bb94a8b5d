# B610: A wave is planned from a site's stale list of workers after a partition

- **Status:** fixed
- **Found by:** the simulation, at seed 31472
- **Tests:** `TestRenewalDoesNotConfirmWorkersWhoseChangesWereLost` in `internal/control/leader`
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** 9 bytes in each renewal

## Symptom

A site returns from a partition during a rollback. The next wave commits at once, and admits 80 streams at a version that has 35 loaded slots.

## Cause

A router sends its workers at most every 450 ms, and the leader took each renewal without workers as a confirmation of its own list. The site's deltas had been lost for 5 s, in
which its worker unloaded the version. The first renewal that arrived followed a lost delta too soon to carry another, so the leader counted that worker's 100 slots as loaded.
The gate was right, because it reads the sums in each renewal.

## Fix

Each renewal names the latest list that its router has sent, and confirms the leader's list only if that is the same one. Otherwise waves wait for the next delta.
Below cluster version 6 a renewal has no such field, and the earlier rule holds.
