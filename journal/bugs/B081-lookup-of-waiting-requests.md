# B81: `rollout lookup` names the wrong version for a request that waited

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestLookupIncludesTheVersionOfARequestThatWaitedAcrossAWave` in `internal/cli`
- **Changelog:** `rollout lookup --at` also names the version that a request got if it was still waiting when its client moved.
- **Upgrade step:** A program that wants only the periods at the given time must skip those with `only_if_waiting`.
- **Cost:** none

## Symptom

The lookup named only the old version for half of the requests that queued across a rollback.

## Cause

A request without a response is admitted again at the new epoch, and the lookup considered only its start.

## Fix

The periods of the next 10 minutes, the default `first_token_timeout`, follow with a mark. The history cannot tell whether one request waited; its usage record can.

## Verification

`rollouts/lookup_names_wrong_version_for_queued_requests` passes: 0 of 120 wrong.
Its control passes.
