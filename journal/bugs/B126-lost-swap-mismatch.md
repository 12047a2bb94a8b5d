# B126: A restore, or 16 later scopes, make the fleet forget a swap mismatch

- **Status:** fixed
- **Found by:** independent testing of 141606f, as a lead
- **Tests:** `TestBanStopsNoConfirmedEngineAndOutlastsItsLossAndARestart` in `internal/worker`; `TestStoredMismatchesBecomeBans` in `internal/control/swapcheck`
- **Changelog:** A profile whose swap has mismatched never swaps again, also after a restore of an older backup.
- **Upgrade step:** none
- **Cost:** A new file on workers, `swap-mismatches.json`, written once for each mismatch.

## Symptom

Once the desired state had the scope's earlier verdict or none, workers swapped again, and `status` lost its warning.

## Cause

Only the control group's state had the verdicts. A restore replaces it, and it keeps 16 of them.

## Fix

Each worker stores the mismatches that it has seen, obeys them, and reports one that the desired state lacks. The leader then logs it again.
The state machine is unchanged. If every worker's disk is replaced too, the next confirmation has to find the fault again.

## Verification

Without the stored verdict, the worker's test forecasts a swap. There is no reproduction script.
