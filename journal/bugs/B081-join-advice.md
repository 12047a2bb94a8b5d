# B81: A refusal advises removing a running worker

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestNoRefusalAdvisesRemovingARunningWorker` in `internal/control/leader`
- **Changelog:** A join under a running worker's name, and a replaced machine's log, no longer advise `node remove`.
- **Upgrade step:** none
- **Cost:** none

## Symptom

Both messages said to remove the name, which belonged to a healthy replacement.

## Cause

Every conflict of names had one message.

## Fix

The leader tells a join to choose another name, and a replaced machine to stop or to join under another name.

## Verification

The test failed without the fix. `operator/join_refusal_advises_removing_running_worker` and its control pass.
