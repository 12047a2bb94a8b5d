# B452: A stale swap that fails a release check blocks a good release

- **Status:** partly fixed
- **Found by:** independent testing of the reference table, before its release
- **Tests:** `TestWrongAnswerOfAStaleSwapDoesNotFailAGoodRelease`, `TestWrongAnswerOfASwapCountsOnceTheTableAcceptsThatSwap` and the expected failure `TestWrongAnswerOfARejectedSwapGetsAFreshStart` in `internal/worker`
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** A failed check is reported only after the reference's load. Without a reference, a bad release costs its confirmation's starts if the scope has no confirmed swap.
- **Known issue:** A fleet without a reference engine refuses a good release whose swap is stale and also fails a release check, if its earlier swaps were correct; push that release without its checks.

## Symptom

Workers swapped, failed a check that a fresh start passes, and reported the version as failed. No fresh start followed, so every attempt ended alike.

## Cause

The job orders starts only for engines that wait for the table, and an engine with a wrong answer did not wait. At 4536d6f7 a check of each profile, ahead of any
release, had banned the engines whose swaps are always stale, such as those of quantized models.

## Fix

An engine with a wrong answer waits for the table like any other. If the table accepts its swap, the failure counts. Otherwise a fresh start repeats the checks.

What remains is a scope with a confirmed swap and no reference, in which the failure counts at once, as at 4536d6f7. Waiting there would cost every bad release
a start, which is an outage in a fleet of one worker.

## Verification

Without the wait, the first test gets the state FAILED.
