# B148: An override is abandoned after every control disk was reverted

- **Status:** open
- **Found by:** the simulation of 2a4699b
- **Tests:** `TestOverrideAfterEveryDiskWasRevertedTakesEffect` in `internal/control/simulation` (expected failure)
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** none
- **Known issue:** After every control disk has returned to an older copy, the group can abandon an override, and no site serves until another override or a restore.

## Symptom

Three of 30,000 seeds ended with no lease at any site. No safety invariant was broken. In seed 240322 the reverted group's leader refused the override, because it had confirmed changes since.
In seeds 90596 and 1130892 the members took the override's log for that of another fleet, and abandoned it.

## Cause

By reading the traces, the fixes of B105 and B104 cause them. The first trusts a leader that has not learned of its lost history. The second compares group IDs, which differ if the disks return
to a copy from the recovery of a group that was founded again.

## Fix

Not tried. Undoing either fix would bring back a loss of confirmed changes, which is worse.

## Verification

Both seeds fail the liveness invariant. The bug was not shown on real processes.
