# B221: An empty origin is ready while its peer is cut off, and the next replacement loses a push

- **Status:** fixed
- **Found by:** independent testing of 0bde4bb
- **Tests:** `TestEmptyOriginIsNotReadyWhileAnotherHidesItsCopies` in `internal/origin`
- **Changelog:** After a recovery, an origin with a new disk is not ready until every other origin has listed its copies.
- **Upgrade step:** none
- **Cost:** In a fleet that has recovered, a lost origin must be removed before its replacement is ready.

## Symptom

A restore lost a registration. One origin got a new disk while its link to the other was down, and passed `/readyz`. The other's replacement then lost the version.

## Cause

An origin took a peer that had never answered for one without copies.

## Fix

An origin that started empty waits for one answer of each registered origin, and names the missing one. A fleet that never recovered does not wait once its leader confirms the registry (B243).

## Verification

The test's new assertions fail without the fix. `recovery/empty_origin_is_ready_while_peer_is_cut_off` and its control pass.
