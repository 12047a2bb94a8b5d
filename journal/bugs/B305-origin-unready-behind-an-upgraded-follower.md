# B305: Under a leader of an earlier release, an upgraded origin is unready while a peer is down

- **Status:** fixed
- **Found by:** independent testing of d460468
- **Tests:** `TestFleetOfClusterVersion4IsRefusedAndKeepsServing` in `test/upgrade`, because such a leader is now refused
- **Changelog:** none: the fixes of B243 and B280 caused it, and no release had it.
- **Upgrade step:** none
- **Cost:** none

## Symptom

During an upgrade, an origin that restarted beside a stopped peer, or that lost two peers, stayed unready until the leader was upgraded.

## Cause

The origin expected an earlier leader to refuse its status call. An upgraded follower forwards the call with its own certificate, and the answer has no history state, which the origin took for an unconfirmed one.

## Fix

A status without a history state confirms the registry if the leader has no later state.

## Verification

The test fails without the fix. `B305_origin_unready_behind_upgraded_follower` and its control pass.
