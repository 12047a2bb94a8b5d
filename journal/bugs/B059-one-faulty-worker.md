# B59: One faulty worker blocks a rollout

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestOneFaultyWorkerDoesNotBlockARollout` in `internal/control/leader`
- **Changelog:** A worker with a failed preview or a full disk no longer blocks a rollout that passes the gate.
- **Upgrade step:** none
- **Cost:** none

## Symptom

`promote` stalled after the preview worker had failed, and `start --urgent` at 92% load after one worker's disk had filled.

## Cause

Any failed worker stalled the plan while none was assigned, and only a stall for load could shed.

## Fix

The version counts as the cause after three failed loads, or if no worker is left to try. A failed transfer does not count. Until then another worker tries,
and the failed one returns to the old version if that needs its slots.

## Verification

The first test above fails on the code before the fix.
`rollouts/one_faulty_preview_worker_blocks_rollout` and `rollouts/one_full_disk_blocks_urgent_rollout` pass.
The controls of these scripts pass.
