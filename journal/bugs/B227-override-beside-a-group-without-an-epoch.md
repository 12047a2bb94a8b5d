# B227: An override stays undecided beside a group that has no epoch

- **Status:** open
- **Found by:** the simulation of 055b3cb
- **Tests:** `TestOverrideBesideAGroupWithoutAnEpochEnds` in `internal/control/simulation` (expected failure)
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** none
- **Known issue:** If control nodes whose history has no epoch keep running as a group while another is overridden, that node can stay unready, and asks for a router to decide between them.

## Symptom

In one of 100,000 seeds, an overridden node was still not ready after the faults had ended. Three others ran as a group at epoch 0, and accepted commands.

## Cause

Not found. Since B148's fix the node waits for the routers to decide between the two logs, and they did not.

## Fix

Not tried.

## Verification

Seed 2083794 fails the liveness invariant. The bug was not shown on real processes.
