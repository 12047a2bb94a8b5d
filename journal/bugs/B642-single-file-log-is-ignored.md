# B642: A coded log of 2f6c0630 is not replayed

- **Status:** fixed
- **Found by:** independent testing of f4f5eec8
- **Tests:** `TestCodedLogAndItsBaseAreADurableCopy` in `internal/model/store`
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** none

## Symptom

Both origins of 2f6c0630 lose power after a confirmed push, and restart with the next build. Neither has the version.

## Cause

The log became a directory of eight files, and the replay failed on the single file of the same name.

## Fix

The replay reads such a file as one segment, because the records have the same format. With real processes on ext4, the version is complete again after 2 s.
