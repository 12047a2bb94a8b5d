# B186: An unstarted origin disables the guard of the last origin

- **Status:** fixed
- **Found by:** independent testing of dbf114e
- **Tests:** `TestRemovalOfTheLastReadyOriginNeedsConfirmation` in `test/access`, and `TestRemovalOfTheLastOriginNeedsConfirmation` in `internal/control/leader`
- **Changelog:** Removing an origin needs `--accept-outage` unless another origin is ready.
- **Upgrade step:** A script that replaces an origin must run `gulmora node wait` for the new one before it removes the old one.
- **Cost:** The removal of an origin takes up to 3 s if another origin does not answer.

## Symptom

After `node add` of a second origin that had not started, `node remove` of the first succeeded. The new origin could not fetch from the removed one, so a version had no copy in the fleet.

## Cause

The fix of B132 counted the registered origins.

## Fix

The leader requests `/readyz` of the remaining origins when it gets the command, and needs one success. An origin is ready only with every version. The periodic probes were not used,
because they can be older than the operator's own `node wait`.

## Verification

The first test failed without the fix. `recovery/unstarted_origin_disables_removal_guard` passes.
