# B781: A large fleet gives up its reference engines for 0.3% of its slots

- **Status:** fixed
- **Found by:** [the run on 720 workers](../time-table-2.md)
- **Tests:** `TestLargeFleetKeepsItsReferencesUnderAHighLoad` in `internal/control/swapcheck`
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** An overloaded fleet of over 200 equal workers serves with up to 1% fewer slots.

## Symptom

An urgent fix took 84 s instead of 23, eight minutes after a rollback at 85% utilization.

## Cause

That rollback's queue counted as load, so the fleet lacked its slack for 30 s, and both references returned to service. The rule ignored how little they added.

## Fix

A worker with under 0.5% of the serving slots does not return for the load. Such a fleet still selects a new reference only while it has its slack.
