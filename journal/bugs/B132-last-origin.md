# B132: Removing the last origin needs no confirmation

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestRemovalOfTheLastOriginNeedsConfirmation` in `internal/control/leader`
- **Changelog:** `node remove` and `site remove` of the last origin need `--accept-outage`.
- **Upgrade step:** A script that removes every origin needs `--accept-outage`.
- **Cost:** none

## Symptom

The command succeeded, and left a fleet that could take no push.

## Cause

The leader's check covered only serving capacity and control nodes.

## Fix

It also refuses a removal after which no origin is registered.

## Verification

The test failed without the fix.
