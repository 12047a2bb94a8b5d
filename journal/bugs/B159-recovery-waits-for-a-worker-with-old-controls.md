# B159: A recovery never ends if a restarted worker's configuration lacks the leading control node

- **Status:** fixed
- **Found by:** independent testing of dbf114e
- **Tests:** `TestRecoveryReachesAWorkerThatKnowsNoRunningControlNode` in `internal/control`
- **Changelog:** A recovery ends although a restarted worker knows none of the current control nodes, or only followers.
- **Upgrade step:** none
- **Cost:** Such a worker reports up to 10 s after the recovery begins to wait for it. Each announcement now opens a connection.

## Symptom

A joined worker restarted after a control node had been replaced, and the replacement led an override. Every node ran, but the recovery waited for that worker for good.

## Cause

A joined worker's `controls` come from its token. It learns of others from a desired state, which nobody sends during a recovery, and only the leader takes an epoch record. The leader announced itself only to routers and origins.

## Fix

The leader also announces itself to each worker that a recovery waits for. Forwarding records from followers would have missed a restore on new machines.

## Verification

The test fails without the announcement. `recovery/recovery_waits_for_joined_worker_with_old_controls` passes.
