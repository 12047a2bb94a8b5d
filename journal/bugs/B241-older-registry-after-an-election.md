# B241: After an election or a second override, a recovery applies an older registry

- **Status:** fixed
- **Found by:** a review of ecccb42
- **Tests:** `TestOlderRegistryDoesNotReplaceOneThatTheRecoveryHasRestored` in `internal/control/leader`
- **Changelog:** none: it completes the fix of B160.
- **Upgrade step:** none
- **Cost:** One more number in the log and in the state of a recovery.

## Symptom

A recovery had restored a worker's 1,024 slots. Its leader changed, and a router that had missed that change reported first. The worker then counted as 200, also after the other routers had reported.
After a second override it counted as 200 until one of them reported.

## Cause

Only the leader's memory had the newest registry so far. The next leader applied the older one, and the idempotency key of the newer one kept that from applying again.

## Fix

The command has the registry's rank, and the recovery keeps the highest. No leader applies a lower one.

## Verification

The test fails without the fix, after an election and after an override. The bug was not shown on real processes.
