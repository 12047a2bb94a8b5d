# B292: After a restore under d2754fa and an upgrade, replacing the origins loses a push

- **Status:** fixed
- **Found by:** independent testing of fcc7758
- **Tests:** `TestEmptyOriginWaitsForASilentPeerAfterARecoveryThatNoLineageRecords` in `internal/origin`
- **Changelog:** none: it completes the fix of B221.
- **Upgrade step:** none
- **Cost:** none

## Symptom

A restore under d2754fa or 23dfd9f lost a registration. After the upgrade, an origin with a new disk was ready while its peer was down, and the peer's replacement deleted the last copy.

## Cause

An origin read from the lineage whether the fleet had ever recovered. No lineage exists below cluster version 4.

## Fix

It also reads the log index, which a recovery of any release raises to the Unix time in microseconds. The rollout history and the audit log were rejected as the source, because both are bounded.

## Verification

The test fails without the fix. `B292_origin_ignores_restore_of_earlier_release` passes with both releases, and so does its control.
