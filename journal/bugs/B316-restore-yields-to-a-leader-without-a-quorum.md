# B316: A restore yields to a paused leader that has lost its quorum

- **Status:** open
- **Found by:** the simulation of 9d99af9
- **Tests:** `TestRestoreOutlastsAPausedLeaderThatHasLostItsQuorum` in `internal/control/simulation` (expected failure)
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** none
- **Known issue:** If the last surviving control node is a leader that was paused across a restore, the restore can be discarded in its favor although it has no quorum; the group then has no leader until `quorum override`.

## Symptom

In seed 5031015, two of three control nodes lost their disks, and the leader was paused while the operator restored a backup on one of them. The leader resumed and refused the new generation, which was discarded.
It stepped down 2 s later, and no node led for the rest of the run. No promise on epochs or leases was broken.

## Cause

A new generation takes a refusal as final once it has lasted for longer than a leader can run without a quorum. This leader ran for 5 s after its pause, and the refusal was final after 3.2 s. The probable
reason, which was not confirmed, is that the seed's faulty links delivered a follower's messages seconds late.

## Fix

Not tried. No timeout bounds such delays, so the refusal would have to prove a quorum, for example by an entry that the leader has committed since its first refusal.

## Verification

In a modified simulation, a second override on the surviving node ended the stall, and the seed passed. The case was not run on real processes.
