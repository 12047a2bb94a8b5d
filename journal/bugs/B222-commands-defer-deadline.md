# B222: Unrelated commands defer a rollout's abort at its deadline

- **Status:** fixed
- **Found by:** reading the leader, in independent testing of dbf114e
- **Tests:** `TestOtherCommandsDoNotDeferTheAbortAtTheDeadline` in `internal/control/leader`
- **Changelog:** A rollout aborts at its deadline even while other commands keep arriving.
- **Upgrade step:** none
- **Cost:** none

## Symptom

In the leader's test fleet, a rollout was still staging after its deadline for as long as a command was pending at each review.

## Cause

The leader proposed no abort while any command was pending, because that command might renew the deadline.

## Fix

Only a pending rollout command defers it.

## Verification

The test fails without the fix. The bug was not shown on real processes.
