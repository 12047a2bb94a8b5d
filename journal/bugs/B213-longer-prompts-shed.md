# B213: Longer unstreamed prompts make a rollback refuse requests

- **Status:** fixed
- **Found by:** independent testing of 4c40007
- **Tests:** `TestOnlyASlowerVersionHasSlowUnstreamedTokens` in `internal/bake`
- **Changelog:** none: it completes the fix of B47.
- **Upgrade step:** none
- **Cost:** A report of samples has one more column.

## Symptom

Unstreamed prompts grew sevenfold under an equally fast version. `rollout undo` reloaded 2 of 9 workers, and about 285 requests were refused.

## Cause

A fix of B47 took a response's latency for each completion token as the version's speed. That includes the prefill.

## Fix

The latency for each uncached prompt token must have risen 2.5 times too. If the latency is a sum of the two counts at unchanged rates, no change of the counts raises both quotients.

## Verification

The test's longer prompts fail without the fix. `rollouts/longer_prompts_make_rollback_shed` passes.
