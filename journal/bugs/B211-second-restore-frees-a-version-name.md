# B211: After a second restore of one backup, a served version's name accepts other content

- **Status:** fixed
- **Found by:** independent testing of 0bde4bb
- **Tests:** `TestNameThatOnlyTheLostLogHadKeepsItsContent` in `internal/control/leader`
- **Changelog:** A version name keeps its content through any number of restores.
- **Upgrade step:** none
- **Cost:** A router's epoch record keeps every name that it has seen.

## Symptom

A backup was restored twice. A push of other weights under a name from after the backup then succeeded.

## Cause

B181's fix stores lost names outside the registry, and a router replaced its recorded names with those of each new registry.

## Fix

A router adds to its recorded names, and drops none.

## Verification

The test now restores twice, and fails without the change.
