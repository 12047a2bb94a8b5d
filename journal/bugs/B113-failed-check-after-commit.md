# B113: A worker serves a release whose check it has failed

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestWorkerThatFailedACheckDoesNotServeTheCommittedVersion` and `TestPassedChecksAreNotNeededAfterARestart` in `internal/worker`
- **Changelog:** A worker that has given a wrong answer to a release's check does not serve that release until it passes, even after the other workers commit it.
- **Upgrade step:** none
- **Cost:** Such a worker's slots are unavailable for that version until it is restarted and passes.

## Symptom

One worker failed a check, and its site passed the gate without it. After the commit it loaded the version without checks, and clients got the
forbidden answer.

## Cause

A wrong answer counted only while the version was a rollout's target.

## Fix

The worker records a wrong answer in `failed-checks` in its data directory. That version then needs its checks at every load until they pass, and
`status` shows the failure. The worker tries again when it next loads the version, as after its restart.

B142 adds the workers of a site that was not tried before the commit.

## Verification

Without the fix the first test's worker became ready. `rollouts/release_failing_checks_at_some_sites_is_served --one-worker` and its control pass.
Without that flag the script also depends on B100.
