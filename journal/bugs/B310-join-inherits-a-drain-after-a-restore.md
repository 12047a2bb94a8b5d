# B310: After a restore, a new machine inherits the drain of a stopped ephemeral worker

- **Status:** fixed
- **Found by:** independent testing of d4604685
- **Tests:** `TestJoinAfterARestoreDoesNotInheritTheDrainOfAStoppedWorker` in `internal/control/leader`
- **Changelog:** none; no release had this bug.
- **Upgrade step:** none
- **Cost:** none

## Symptom

An ephemeral worker was drained and stopped. After a restore, another machine joined under its name, and served nothing.

## Cause

A registration takes the drain of the departure that it matches, and a departure without a key matches any machine. B289's fix gave every stopped worker such a departure.

## Fix

A join takes no drain from a departure without a key.

## Verification

The test fails without the fix. `B310_new_machine_inherits_drain_after_restore` and its control pass.
