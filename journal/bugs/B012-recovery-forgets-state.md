# B12: A recovery forgets a rollback, a pause, a replacement or an ephemeral flag

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestEveryRolledBackVersionStaysWithdrawnAfterARestore`, `TestPausedRollbackStaysPausedAfterARecovery`, `TestRestoreKeepsReplacedAndEphemeralWorkers` and `TestRestoreKeepsTheDepartureOfAnEphemeralWorker` in `internal/control/leader`; `TestWorkerThatIsStoppedDuringARestoreReturnsAsEphemeral` in `test/access`
- **Changelog:** After an override or a restore, the last 32 rolled-back versions still need `--force`, a paused rollback stays paused, and replaced and ephemeral workers keep their entries.
- **Upgrade step:** none
- **Cost:** 8 bytes for each rolled-back version in the desired state and each epoch record, at most 256 (from the design). It needs cluster version 5.

## Symptom

After a restore, a rolled-back version started without `--force`, a paused rollback moved every client, a replacement was refused as another machine, and an ephemeral worker stayed registered.

## Cause

Epoch records held only the last rollback, and members without their flags. Recovery copied only a rollback's options, and added only the names that it lacked.

## Fix

The desired state lists a prefix of each withdrawn digest, and records keep the list. It is stored, because deriving it for each renewal would search the whole history.
A rollback that stages again keeps its pause, in both ways of ending a recovery. A router records each member's ephemeral flag, drain and minimum slots, and a recorded worker replaces a registered one
that has another key or lacks the flag. That also covers a worker that registers itself before the record arrives.

An ephemeral worker that had stopped before the loss had the same problem in two ways. If the backup had it, it returned as a dead worker, and counted against the gate: the end of a recovery now removes those that the
recorded registry lacks and that have not called. If the backup lacked it, it registered as a permanent worker: it now keeps a marker in its data directory, and sends the flag itself.

A router that was upgraded from an earlier release records the flags from the next change of the registry on. Other changes to members that the backup has, such as drains, are still lost with the log.

## Verification

The leader's tests fail at cluster version 4, and the last test fails if the worker's flag is ignored. `recovery/restore_forgets_last_rollback`, `recovery/recovery_drops_pause_of_rollback`, `recovery/recovery_reverts_replaced_worker`,
`recovery/recovery_drops_ephemeral_flag` and their controls pass.
