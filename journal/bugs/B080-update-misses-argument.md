# B80: `node update` misses a changed engine argument

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestEachTextOfAnArgumentHasItsOwnHash` and `TestHashOfPlainSettingsIsStable` in `internal/node/fingerprint`
- **Changelog:** `node update` restarts workers after any change to the text of a setting, such as `1.1` to `1.10`.
- **Upgrade step:** If the worker settings have a value such as `0.90`, workers of the previous release show `differs` until they have the new binary. Update them without `--settings-only`, and return one to that release with `deploy/update-node`.
- **Cost:** none

## Symptom

The command exited 0 and restarted no worker, although the engine gets its arguments as typed.

## Cause

The settings' hash covered decoded values.

## Fix

A scalar whose text is not the plain encoding of its value is hashed as that text. All other settings keep their hash, so workers of the previous
release still compare as equal.

## Verification

Without the fix `1.1` and `1.10` had one hash. `operator/node_update_misses_changed_argument` and its control pass.
