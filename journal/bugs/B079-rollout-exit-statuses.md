# B79: Rollout commands report the wrong outcome

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestStagedMeansThatAWorkerHasPassedTheChecks` and `TestOneFaultyWorkerDoesNotBlockARollout` in `internal/control/leader`; `TestSecondAbortIsRefusedWhileTheEarlierRolloutContinues` in `internal/control/state`; `TestExitStatusReflectsWhatClientsGet` in `internal/cli`
- **Changelog:** `rollout start`, `rollout status --watch` and `rollout abort` exit 1 if clients do not get what the command asked for, and `--stage-only` shows a failed check.
- **Upgrade step:** none
- **Cost:** `--stage-only` returns one reload later where workers hold one version (from the design).

## Symptom

`rollout start` exited 0 after another command had added `--stage-only`. `--watch` exited 0 after an automatic rollback, and a second `abort` while an earlier
rollout continued. `--stage-only` said "staged" although its worker had failed a check.

## Cause

Each looked only at the latest rollout, or at the gate.

## Fix

A staged rollout is an error for a command without `--stage-only`, and `--watch` fails for the rollback of a failed bake. From cluster version 5, `abort` refers to the
rollout that continues. A rollout is staged once its preview worker is ready, and stalls with the error if that fails.

## Verification

The first test above fails on the code before the fix.
`rollouts/rollout_start_exits_zero_without_commit` and `rollouts/stage_only_hides_failed_check` pass.
The controls of these scripts pass.
