# B243: An empty origin trusts a reverted or stale registry while its peer is silent

- **Status:** fixed
- **Found by:** a review of ecccb42
- **Tests:** `TestEmptyOriginWaitsForASilentPeerUnlessTheLeaderConfirmsItsRegistry` in `internal/origin`; `TestOriginMayReadOnlyTheStatus` in `internal/control`
- **Changelog:** none: it completes the fix of B221.
- **Upgrade step:** none
- **Cost:** An origin may read the fleet's status. An empty one whose peer is silent is not ready while the group has no leader or reports `control_state_lost`.

## Symptom

The control disks returned to a copy from before a push, and one origin got a new disk while the other was unreachable. It was ready without the version, so an operator could replace the only copy.
The same held for an origin that got its registry from a lagging control node.

## Cause

B221's wait applied only after a recovery. Before one, the origin assumed that its registry lists every confirmed push.

## Fix

Such an origin now asks the leader. It skips the silent peer only once the leader has no later state, and no router refuses its history.

Waiting in every fleet was rejected: after the loss of a site, an added origin would not be ready until the lost one is removed.

## Verification

The first test fails without the fix in both cases, and the second without the permission. On real processes, after reverted control disks, the empty origin was ready at ecccb42 and is not with the fix.
In an intact group it still becomes ready beside a stopped peer.
