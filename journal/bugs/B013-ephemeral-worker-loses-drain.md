# B13: An ephemeral worker's restart loses its drain

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestEphemeralWorkerKeepsItsDrainAcrossRestarts` in `internal/control/state`
- **Changelog:** A drain of an ephemeral worker outlasts its restart and `node update`.
- **Upgrade step:** A drained ephemeral worker that starts again needs `gulmora node undrain`.
- **Cost:** About 70 bytes of control state for each worker that has left, for at most 16,384 (from the design).

## Symptom

A drained worker served 24 of 80 requests after `node update`.

## Cause

The worker's entry, with its drain, was deleted at each clean stop. Only its key was kept.

## Fix

At cluster version 5 the state keeps the name, site and drain of a worker that leaves, and gives the drain back to the same key. Another machine that joins under the name starts undrained, as an autoscaler needs.

## Verification

The test fails at cluster version 4. `operator/ephemeral_worker_loses_drain` and its control pass.
