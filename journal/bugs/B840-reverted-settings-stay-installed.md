# B840: Reverted settings stay installed after `node update --no-restart`

- **Status:** fixed
- **Found by:** independent testing of f61af506, before its release
- **Tests:** `TestUpdateReplacesAnInstalledFileAfterItsSettingsAreReverted` in `test/deployment`, and `TestWorkerAdoptsNewEngineCommandsAndNeverRedefinesOne` in `internal/node/launch`
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** A worker with the fake engine also reads its configuration file every second.

## Symptom

`node update --no-restart` installed a redefined command on four workers, and failed because that needs a restart. After the operator had reverted the
change, `node update` had nothing to do and `node list` showed no difference. Every file still had the change, so a worker that crashed later
would have run another program for the same version. With a removed command, it could not have loaded that version.

## Cause

A worker reported only the settings that it ran with, and those equaled the reverted ones.

## Fix

A worker also reports that its file has other settings, and then counts as differing. The error says that the files stay installed.
