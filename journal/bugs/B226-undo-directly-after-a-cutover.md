# B226: An undo directly after a cutover moves clients to too few loaded workers

- **Status:** open
- **Found by:** the simulation of 055b3cb
- **Tests:** `TestUndoDirectlyAfterACutoverWaitsForItsWorkers` in `internal/control/simulation` (expected failure)
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** none
- **Known issue:** A rollback that starts within a second of a cutover can move clients while the workers of their version are leaving it; they wait for a load, or are refused.

## Symptom

In one of 100,000 seeds, a rollback committed 0.5 s after a cutover had ended, with 60 streams for one loaded slot.

## Cause

Not found. The leader had just assigned workers away from that version, so its reports may have been older than those assignments.

## Fix

Not tried.

## Verification

Seed 2083790 fails the availability invariant. The bug was not shown on real processes.
