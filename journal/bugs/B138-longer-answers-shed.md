# B138: A rollback refuses requests if answers have become longer

- **Status:** fixed
- **Found by:** independent testing of a225160
- **Tests:** `TestLongerAnswersDoNotPermitShedding` in `internal/control/leader`
- **Changelog:** none; the fix of B47 was not released without this one.
- **Upgrade step:** none
- **Cost:** The rollback of a slow version with unstreamed requests, no client IDs and free slots can stall until `--accept-shedding`. With client IDs it takes waves instead of one restart: over 120 s with 60 s restarts on six workers, in the model. B47 is therefore only partly fixed.

## Symptom

Unstreamed answers grew from 1 s to 8 s under an equally fast version. `rollout undo` reloaded 2 of 9 workers, moved all clients, and 10-15% of the requests were refused.

## Cause

The fix of B47 took the ratio of the response times for the version's slowdown.

## Fix

Only slow tokens let a rollback plan for fewer slots, and only if it would otherwise stall: waves need no estimate. Unstreamed responses count only if they are slow for their length (B47), or fill
every slot. A rollout forward sheds for a slow version only at 10% of refusals. Tokens that are over 2.5 times as slow because of the load still count as the version's fault.

## Verification

Without the fix, the test refuses requests with and without client IDs. `rollouts/longer_answers_make_rollback_shed` passes with 6 waves and no refusal. Its control was not run.
