# B197: One failed read of a manifest makes an origin delete an intact version

- **Status:** fixed
- **Found by:** independent testing of 7157d46
- **Tests:** `TestVersionOutlastsAReadErrorOfItsManifest` in `internal/origin`
- **Changelog:** An origin reads a manifest again after a read error at its start, and keeps the version meanwhile.
- **Upgrade step:** none
- **Cost:** none

## Symptom

After one EIO at its start, the only origin had no copy of a registered version, and deleted an unregistered one after `incomplete_push_timeout`.

## Cause

The store skipped a version whose manifest it could not read, and the collector took its directory for an abandoned push.

## Fix

The store remembers those versions. The collector retries them each second, and lets none expire. An absent or corrupt manifest is not retried; a peer supplies it.

## Verification

The test fails without the fix. `recovery/manifest_read_error_deletes_intact_version` and its control pass.
