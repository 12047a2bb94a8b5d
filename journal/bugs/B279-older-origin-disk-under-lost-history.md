# B279: An origin with an older disk is ready beside a silent peer although the history is lost

- **Status:** fixed
- **Found by:** independent testing of a93535e
- **Tests:** `TestOriginThatKeptItsDiskWaitsForASilentPeerWhileTheHistoryIsLost` in `internal/origin`
- **Changelog:** While `status` reports `control_state_lost`, a restarted origin is not ready until every other origin has answered.
- **Upgrade step:** none
- **Cost:** Any origin that a peer has not answered since its start reads the status every few seconds. Without a leader, it is ready up to 5 s later.

## Symptom

The control disks and one origin's disk returned to copies from before a push, while the other origin was down. The first was ready without that version, and the other's replacement lost it.

## Cause

Only an origin that had started empty asked the leader whether its registry is complete.

## Fix

Every origin asks. One that kept its disk is still ready if no leader answers, so that a lost quorum does not make intact origins unready.

## Verification

The test fails without the fix. `B279_older_origin_disk_is_ready_under_lost_history` and its control pass.
