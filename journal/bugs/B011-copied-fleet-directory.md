# B11: A copy of the fleet directory acts on the original

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestCopyOfFleetDirectoryRefersToItself` in `internal/provision`
- **Changelog:** Commands on a copy of the fleet directory change only that copy.
- **Upgrade step:** none
- **Cost:** none

## Symptom

After `node add --cluster fleet/cluster.json`, `certificate renew` through a copy of `fleet/` rewrote the original's keys.

## Cause

`clusterfile.Save` ignored the error of `filepath.Rel` for one relative and one absolute path, and stored the absolute one.

## Fix

`Save` makes both paths absolute first. Copies with absolute paths already exist, so `Load` rebases them if the file lies beside an `authority/`
directory.

## Verification

Without the fix the test found an absolute `fleet_directory`. `operator/copied_fleet_directory_writes_original` and its control pass.
