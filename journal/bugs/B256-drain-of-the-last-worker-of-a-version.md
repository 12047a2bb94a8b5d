# B256: A drain of a version's only worker refuses that version's clients

- **Status:** fixed
- **Found by:** independent testing of ecccb42
- **Tests:** `TestWithdrawalOfTheLastWorkerOfAServingVersionNeedsConfirmation` in `internal/control/leader`
- **Changelog:** A drain or removal of the last worker of any version that clients get needs `--accept-outage`.
- **Upgrade step:** none
- **Cost:** A canary's only worker cannot be drained without that flag until another worker has that version.

## Symptom

`node drain` of a canary's only worker exited 0, and 63-98 requests of the canary's clients were refused while another worker started.

## Cause

The check for an outage accepted any worker with any ready version.

## Fix

While two versions admit requests, the check also runs for each of them.

## Verification

The test fails without the fix. On real processes, the drain is now refused, and no request is.
