# B400: A long prompt ejects a healthy worker, and that cascades

- **Status:** fixed
- **Found by:** a study of routing at 4536d6f7
- **Tests:** `TestStepsOfALongPrefillAreIgnored` in `internal/worker/pace`; `TestEjectOutliers` in `internal/router/balance`
- **Upgrade step:** none
- **Cost:** A worker whose prefill alone is slow is not ejected.

Routers took the delay of a prefill chunk for a slow engine. [ejection](../ejection.md) has the fix and its measurements.
