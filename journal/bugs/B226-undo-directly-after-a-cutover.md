# B226: An undo directly after a cutover moves clients to too few loaded workers

- **Status:** fixed
- **Found by:** the simulation of 055b3cb
- **Tests:** `TestCommitUsesTheReportThatLetsTheGatePass` in `internal/control/leader`
- **Changelog:** A wave is planned from the same reports that let the gate pass.
- **Upgrade step:** none
- **Cost:** One more plan for each wave: 2 ms at 720 workers.

## Symptom

In one of 100,000 seeds, a rollback committed 0.5 s after a cutover had ended, with 60 streams for one loaded slot.

## Cause

The leader reuses a plan for 50 ms, and evaluates the gate anew for each report. The cached plan saw no ready worker of the current version, so it moved every client
to the only loaded one. The next report let the gate pass, and also showed the current version ready on two thirds of the fleet. The commit combined that gate with the old plan.

## Fix

A wave that is due in a cached plan is planned again before its commit.

## Verification

The test and seed 2083790 fail without the fix, and pass with it. The bug was not shown on real processes.
