# B130: `node wait` says "not registered" directly after a join

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestWaitFollowsTheRegistry` in `test/access`
- **Changelog:** `node wait` allows 10 s for a node to register.
- **Upgrade step:** none
- **Cost:** a misspelled name fails after 10 s

## Symptom

The command failed for a worker whose join had succeeded. The restart of an ephemeral worker has the same gap.

## Cause

It trusted one read from the first control node to answer, which may lag.

## Fix

It reads the latest registry each second, and fails once a name has been absent for 10 s.

## Verification

The test starts the wait before the join, and failed without the fix. The race with a lagging control node was not reproduced separately.
