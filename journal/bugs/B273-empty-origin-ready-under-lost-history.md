# B273: An empty origin stays ready beside a silent peer although the history is lost

- **Status:** fixed
- **Found by:** independent testing of 699698c
- **Tests:** `TestEmptyOriginCeasesToBeReadyOnceTheHistoryProvesLost` in `internal/origin`
- **Changelog:** none: it completes the fix of B221.
- **Upgrade step:** none
- **Cost:** While a peer has never answered it, an origin that started empty reads the status every few seconds.

## Symptom

The control disks were reverted, and an origin got a new disk while its peer was down. It was ready although `status` reported `control_state_lost`, if the disks predated the upgrade or the routers started after it. The peer's replacement then lost a push.

## Cause

B243's fix did not ask below cluster version 5, and kept the leader's first confirmation for ever.

## Fix

The origin asks in every round, at any cluster version. Below version 5, no answer counts as a confirmation, because the leader may be of a release that refuses origins.

## Verification

Both cases of the test fail without the fix. `B273_empty_origin_is_ready_under_lost_history` passes in both modes, and so does its control.
