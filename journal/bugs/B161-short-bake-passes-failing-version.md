# B161: A short bake passes a version that fails half of its requests

- **Status:** fixed
- **Found by:** the bake's own simulation, as recorded in [bake.md](../bake.md)
- **Tests:** `TestEvidenceNeedsCompletedAnswers` in `internal/bake`
- **Changelog:** A bake waits for more evidence while several of a few sampled clients have had failures.
- **Upgrade step:** none
- **Cost:** A canary of about 15 clients or fewer, of which two always fail for their own reasons, stalls until `rollout promote`.

## Symptom

With a 1% canary at 200 requests/s and a bake of 25 s, a version that failed half of its requests passed in 4 of 100 seeds, although 22-26% of the votes were failures.

## Cause

Only p < 0.01 delayed a pass. With about 15 clients, and without the site that has the most failures, such a share gives 0.05 to 0.07.

## Fix

A failure signal now delays the pass at p < 0.2. One client that always fails, among the five that a pass needs, gives 0.22, so it still cannot hold a bake.

| Failing share, bake | Passes of 100 before | After |
| --- | --- | --- |
| 50%, 25 s | 4 | 0 |
| 30%, 25 s | 25 | 6 |
| 50%, 10 s | 21 | 8 |
| 30%, 10 s | 65 | 39 |

A bake of 10 s sees about ten clients. It passes if their failures could come from one client and one site, which no test can tell from a good version.

## Verification

The test's case of 2 failures among 11 clients fails without the fix. The tests of good versions, with invalid requests, a failing site and client timeouts, pass on 20 seeds.
