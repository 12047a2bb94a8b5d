# B27: An override commits a rollout whose abort was confirmed

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestOverrideDiscardsACommitThatALaterLeaderOverwrote` in `internal/control/leader`
- **Changelog:** An override no longer serves a commit that a cut-off leader appended and a later leader overwrote.
- **Upgrade step:** none
- **Cost:** none

## Symptom

A cut-off leader appended the commit of v2, and the majority confirmed its abort. After the majority was lost, an override of the old leader served v2.

## Cause

An override applies the survivor's whole log, because its tail may have committed. The tail's higher epoch then outranked every node's record.

## Fix

Records come only from committed entries. If the newest one names another leader than the survivor's lineage has at its index, the survivor's tail was overwritten, and the recovery takes the record.
The tail's epoch stays reserved, and the history shows its rollout as aborted. Without such a record the tail still counts.

The evidence needs records of cluster version 4, and a fleet that has had an epoch. Before the first epoch no client has a version to lose.

## Verification

Without the fix the test serves v2. Its second case checks that a tail with no later leader still commits. `recovery/override_commits_aborted_rollout` and its control pass.
