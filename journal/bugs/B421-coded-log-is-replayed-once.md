# B421: An origin does not restore a version from its coded log after the base is repaired

- **Status:** fixed
- **Found by:** independent testing before the release of staging in memory
- **Tests:** `TestCodedLogAndItsBaseAreADurableCopy` in `internal/model/store`
- **Changelog:** none, because no release had it
- **Upgrade step:** none
- **Cost:** an interrupted push that a restart has found reads its log's record headers once a minute, until it expires

## Symptom

The only origin lost power after a confirmed push, and came back with a corrupt base. A repeated push repaired the base, but the new version stayed at 0 of 1 copies.

## Cause

Only the start of the process replayed the log.

## Fix

While a log counts and its version lacks blocks, the store replays the records of those blocks whenever the base is intact, with a backoff of up to a minute.

## Verification

The test times out without the fix. The origin's disk was an ext4 on a loop device, shut down without a flush as the push returned. The version now equals its source after the base's repair.
