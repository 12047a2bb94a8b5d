# B149: A rollback's wave commits with no loaded worker

- **Status:** open
- **Found by:** the simulation of 809d009
- **Tests:** `TestRollbackJustAfterAnElectionWaitsForALoadedWorker` in `internal/control/simulation` (expected failure)
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** none
- **Known issue:** A rollback that is aborted and started again during a change of leader can move clients before a worker has loaded their version; they wait for that load, or are refused.

## Symptom

In one of 30,000 seeds, a new leader committed the first wave of a rollback a second after its election, while no assigned worker had the version loaded.

## Cause

Not found. The rollback had been aborted and started again just before, which changed the assignments.

## Fix

Not tried.

## Verification

Seed 1230501 fails the availability invariant. The bug was not shown on real processes, and 141606f was not compared.
