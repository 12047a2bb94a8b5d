# B151: In a new fleet on the same machines, a revocation has no effect, and revoked admins work again

- **Status:** fixed
- **Found by:** independent testing of dbf114e
- **Tests:** `TestRevocationCoversACertificateFromAnEarlierLog`, `TestGroupThatWasFoundedAgainTakesRevocationsFromRoutersButNotWorkers`, `TestOnlyARevocationFromAnotherLogStopsTheRecoveryOfThatAdmin` in `internal/control/leader`
- **Changelog:** In a fleet that is founded again under the same authority, `certificate revoke` covers certificates of the earlier fleet, and its revocations return from the routers and origins.
- **Upgrade step:** none
- **Cost:** It needs cluster version 5. A router or origin on another fleet's disk from 141606f or earlier passes on that fleet's revocations, also without a recovery.

## Symptom

The old fleet had revoked `bob` and issued the name again. In the new fleet `certificate revoke bob` exited 0, and bob then created a key. `carol`, whom the old fleet had revoked, was a working admin.

## Cause

A revocation's generation was its log index, and the new log starts at 1, below the generation in bob's certificate. The group took the nodes' stored revocations only after an override.

## Fix

A generation is now at least the leader's time in microseconds, which no log index exceeds, and above the name's previous one. That needs no surviving node.
The group takes revocations from registered routers and origins at any time. Workers still count only after a recovery, because a join token is enough to become one.
Control nodes counted at first. `TestRefusedCommandsStayRefusedThroughEveryRelease` then failed, because a member of 141606f stores the revocation of a command that the group refused.

A recovery had told its requester's revocation in another log from one in its own by the generation. It now reads the audit log.

## Verification

Each test fails without its rule. `recovery/revocation_in_new_fleet_has_no_effect` passes.
