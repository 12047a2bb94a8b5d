# B280: An origin that missed a push is ready after a restore, from its peers' earlier answers

- **Status:** fixed
- **Found by:** independent testing of a93535e
- **Tests:** `TestOriginDistrustsAnswersFromBeforeARecovery` and `TestOriginsStayReadyThroughARecoveryWithOneSilentPeer` in `internal/origin`
- **Changelog:** An origin that cannot reach two others is not ready after an override or a restore, or while the group reports `control_state_lost`.
- **Upgrade step:** none
- **Cost:** If a recovery finds two origins lost, the others stay unready until those return or are removed, which needs `--accept-outage`.

## Symptom

One of three origins was paused during a push. The other two went down, a restore lost the registration, and the first resumed. It passed `/readyz`, and the replacement of both peers' disks deleted the last copies.

## Cause

A silent peer's last answer stood for as long as the origin ran, also across a recovery and while the group's history was lost.

## Fix

A confirmed push is on two origins, so one silent origin cannot hide it, and its last answer still stands. If more are silent, their answers stand only while the leader confirms the registry, and a recovery discards them.
An origin that was removed meanwhile counts as silent until all others have answered.

Discarding the answers at every recovery was rejected: the loss of one site with an origin would make all other origins unready, and B186's guard would refuse the documented removal of that site.

## Verification

The first test fails without the fix in all four cases. It replaces the expected failure, whose fleet had only two origins, so that its silent peer could hide nothing. `B280_origin_trusts_answers_from_before_a_restore` shows the bug at fcc7758 and not with the fix, and its control passes.
