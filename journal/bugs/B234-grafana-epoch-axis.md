# B234: Grafana's epoch panel is one flat line after a recovery

- **Status:** fixed
- **Found by:** a review of ecccb42
- **Tests:** `TestGrafanaEpochAxisFollowsItsValues` in `test/monitoring`
- **Changelog:** Grafana's epoch panel shows cutovers and lagging routers after a recovery.
- **Upgrade step:** Import `deploy/grafana/gulmora.json` again.
- **Cost:** none

## Symptom

The panel's axis starts at 0, and since B219 an epoch is about 1.8 billion after a recovery. A difference of one is then far below a pixel.

## Cause

The panel had `min: 0`.

## Fix

The axis follows the values.

## Verification

The test fails on the earlier panel. Grafana itself was not run. After an override on real processes, ten-digit epochs were exact in the headers, stream chunks, `Gulmora-Min-Epoch`, usage records,
metrics, `status`, `rollout history`, `rollout lookup` and `lab check`.
