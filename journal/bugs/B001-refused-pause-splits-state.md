# B1: A refused pause splits the control state during an upgrade

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestPauseThatAnEarlierLeaderRefusedDoesNotBlockItsCommit` and `TestEntriesOfReleasedClusterVersionsKeepTheirResults` in `internal/control/state`; `TestRaiseGivesEveryMemberTheLeadersState` and `TestLeaderThatLacksAnEpochDoesNotRaiseTheClusterVersion` in `internal/control/leader`; `TestEveryCommandHasOneResultInAMixedGroup` in `test/mixedgroup`; `TestUpgradeUnderLoad` in `test/upgrade`
- **Changelog:** In a control group of mixed releases, a command has the same result on every member, and that is the result which the operator was told.
- **Upgrade step:** Fleets at d2754fa and 141606f upgrade node by node, to cluster version 5. Go from d2754fa directly to this release, not through 141606f. If `status` reports `control_state_lost` after an upgrade to 141606f, install this release on the control nodes; if the report stays, restart the leader, and then run `gulmora quorum override`.
- **Cost:** Cluster version 5. The entry that raises it carries the whole control state once, and a raise waits 3 s after an election. Pauses, canaries and keys with limits cost the client one more status call (all from the design).

## Symptom

A d2754fa leader refused `rollout pause`, and then committed the rollout. The upgraded members had applied the pause and rejected the commit. Once one of them led, clients went from epoch 2 to 1, and then every site refused.

## Cause

A leader logs each forwarded command, and d2754fa refuses an unknown one only when it applies. 141606f checked the cluster version in its leader alone, so one entry had two results.

## Fix

An entry applies by the rules of the release that proposed it. Below cluster version 4, only 141606f sets `Entry.leader_id`, so an entry without it follows d2754fa's rules (`earlierrules.go`).
This release omits the ID below version 4, which makes its entries mean the same to d2754fa, and does not log a command on which the two releases differ. Gating by the cluster version alone would have undone what 141606f confirmed.

`controlapi.GetRequirement` names what a command needs. The client checks it, because it may reach an old leader directly. A follower checks it before it forwards, and answers "unavailable":
its state may be stale, and the same command may succeed on the leader at that moment.

A log that 141606f has misapplied has two histories, and no member can tell which one an operator saw:

| Where the refused entry is | Result |
| --- | --- |
| In the log | The refusal holds again. |
| In a member's snapshot | It stays applied there, except a pause below version 4, which is dropped. |
| Either, at the raise to version 5 | Every member takes the leader's state, so no difference persists. A leader whose state routers refuse does not raise. |

Keeping both histories and choosing 141606f's once it has led was rejected: that leader may have had a correct snapshot, and this choice would lose the epoch above.

The guard against a repetition is a golden log for each release: random entries with the checksum of the state that the release's own code computed after each.

## Verification

The golden logs of the three older releases fail on 141606f's rules. Beyond the stored logs, 180,000 random entries each gave the same results as d2754fa and as 141606f.
31 operator commands ran against real mixed groups of both releases, under an old and a new leader, with all members' states compared after each.
`operator/refused_pause_splits_control_state` and its control pass. A fleet that 141606f had already taken to `control_state_lost` served epoch 2 again once its control nodes
ran this release, in one run with the entry in the log and one with it in two members' snapshots. Neither needed the override.
