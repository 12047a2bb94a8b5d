# B315: Voters that disagree on a promotion share a campaign slot, and elect no leader

- **Status:** fixed
- **Found by:** the simulation of 9d99af9
- **Tests:** `TestVotersHaveDistinctCampaignSlotsAlthoughOneLacksAPromotion` in `internal/control/consensus`
- **Changelog:** A control group that loses its leader just after a member's promotion no longer stays without one while a majority runs.
- **Upgrade step:** none
- **Cost:** It needs this release on every control node.

## Symptom

In seed 5059765, one of five members learned that its promotion had committed, and then two others lost their disks. The three that remained had equal logs, and elected no leader for the rest of the run.

## Cause

Each member computed its campaign slot from the membership that it had applied. The promoted member, the only one that could win, thus had the same slot and period as a voter that still counted it as a learner.
Their pre-vote requests crossed in every round, and the other voter, with the lower Raft ID, refused.

## Fix

Slots follow the newest membership that any control node has reported.

A first guess was that the promotion's commit index had not reached the disk. Writing it made the seed pass, but only by shifting its random draws: a membership change already takes a snapshot.

## Verification

The test fails without the fix, as did the seed at 9d99af9. On real processes, no leader was elected within 25 s in 4 of 6 trials before the fix, in 3 of 5 with 141606f, in 3 of 12 with a mixed group, and in none of 72 with the fix.
The median of ordinary failovers is unchanged, at 1.86 s against 1.87 s.
