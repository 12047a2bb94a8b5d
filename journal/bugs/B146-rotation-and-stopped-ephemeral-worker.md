# B146: `rotate-ca` cuts off a stopped ephemeral worker

- **Status:** partly fixed
- **Found by:** independent testing of e3690c9
- **Tests:** `TestRotationNamesAStoppedEphemeralWorker` in `test/access`, whose last assertion is an expected failure
- **Changelog:** `rotate-ca` names the stopped ephemeral workers, which must join again.
- **Upgrade step:** none
- **Cost:** none
- **Known issue:** An ephemeral worker that is stopped during `rotate-ca` is named but not waited for; it must join again, and until then logs only that the control group is unavailable.

## Symptom

Every step exited 0 and named nothing. At its next start the worker logged "the control group is unavailable", and never registered.

## Cause

The steps wait for the joined workers in the registry, which a stopped ephemeral worker has left.

## Fix

`switch` and `finish` name the departed workers. The worker still cannot return, because a rotation must end every old certificate. A refusal until
each is started or removed was not built: under an autoscaler most never return, and more leave between the steps.

## Verification

Without the change the test found no name in the output. `operator/rotate_ca_cuts_off_stopped_ephemeral_worker` and its control pass, because the
script accepts a step that names the worker.
