# B316: A restore yields to a paused leader that has lost its quorum

- **Status:** fixed
- **Found by:** the simulation of 9d99af9
- **Tests:** `TestOverrideOutlastsALeaderThatHasOnlyDelayedMessagesOfItsQuorum` in `internal/control/consensus`
- **Changelog:** none: no release discarded an override for a leader's later changes.
- **Upgrade step:** none
- **Cost:** none

## Symptom

In seeds 5031015 and 5099642, a majority of the control nodes was lost, and the leader was paused during the operator's restore or override. The leader resumed and refused the new generation, which was discarded.
It then stepped down, and no node led for the rest of the run. No promise on epochs or leases was broken.

## Cause

A new generation took a refusal as final once it had lasted for two election timeouts, the time for which a leader runs without a quorum. Messages that arrive late prolong that:
these leaders ran for 5 s and 3.4 s after their pauses, against a bound of 3 s.

## Fix

A leader calls its refusal final only once a majority of the voters has answered a poll that it sent after it began to refuse.

## Verification

The test fails without the fix, as did both seeds at 9d99af9. The case was not run on real processes.
