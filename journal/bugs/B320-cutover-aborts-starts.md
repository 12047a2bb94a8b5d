# B320: A cutover aborts every engine start in progress

- **Status:** fixed
- **Found by:** a run of the main job at 4536d6f7, in which 9 of 15 restarted workers never served again
- **Tests:** `TestCutoverDuringAStartFinishesItAndThenSwaps` in `internal/worker`; `scenarios/cutover/rollback-in-start.yaml`
- **Changelog:** A worker whose engine is starting during a cutover finishes that start and then swaps.
- **Upgrade step:** none
- **Cost:** A start that has just begun takes one swap longer than a new one would. One that hangs is awaited until `start_timeout`.

## Symptom

Each commit began the 180 s start of a restarted worker again. With cutovers closer together than that, the worker never served.

## Cause

An engine belonged to its version, and a version that left the plan canceled its load.

## Fix

Engines are the state machine's objects, and a starting one is kept for a planned version to which it may swap. The start of a target
that was aborted is still stopped, because nothing shows that it ends.

The first fix took the profile from the desired state, which forgets a version at the second commit after its own. A release, its rollback and a fix
within one start would still have aborted it, so the engine now keeps the profile.

## Verification

With 60 s starts and a rollback after 30 s, the restarted workers served 35.1 s after the command in each of three runs, against 60.4-60.7 s at 4536d6f7.
