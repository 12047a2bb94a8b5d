# B148: An override is abandoned after every control disk was reverted

- **Status:** fixed
- **Found by:** the simulation of 2a4699b
- **Tests:** `TestOverrideWaitsUntilRoutersHaveCheckedTheRefusingLeader`, `TestOverrideOutlastsALeaderThatHasLostItsQuorum`, `TestOverrideOfARecoveryIsNotForeignOnceThatRecoveryHasChangedTheGroupID`, `TestUnfinishedRecoveryYieldsToCommandsFromBeforeItsOverride`, `TestMemberIgnoresTheRefusalOfAPollFromBeforeItHadALog` in `internal/control/consensus`; `TestOnlyARouterConfirmsTheHistory` in `internal/control/leader`
- **Changelog:** An override is no longer abandoned for a group that has lost its history, and an unfinished one yields to every confirmed command that it lacks, also one from before the override.
- **Upgrade step:** none
- **Cost:** A node with an unfinished override rejoins the running group 3 s later, and only once a router has reached that group. Messages between control nodes have four new optional fields.

## Symptom

Three of 30,000 seeds ended with no lease at any site. No safety invariant was broken. In seed 240322 the reverted group's leader refused the override, because it had confirmed changes since.
In seeds 90596 and 1130892 the members took the override's log for that of another fleet, and abandoned it.

## Cause

The fix of B105 trusted a leader that no router had reached, and that therefore had not learned of its lost history. The fix of B104 compared group IDs. The end of a recovery
changes the ID of a group that was founded again, so an override on a node that missed that end named an ID that the others no longer had.

B105's rule also compared only wall clocks. It discarded commands that the majority had confirmed before the override, behind a partition. And a member took the delayed refusal of a poll, sent
before it had received the new log, for a refusal of the override.

## Fix

A node whose generation a leader refuses for later changes stops leading, so its recovery cannot end and routers turn to that leader. It gives up its log once a router has confirmed
that leader's history, and the refusal has lasted longer than a leader can run without a quorum. If the routers refuse that leader instead, its group joins the override.

An override names the generation that it replaces and the last committed index of its source. A log of that generation is never foreign, and any command after that index is a later change.

Letting the recovery continue while the refusal was unconfirmed was rejected: with the routers stopped, it would have discarded an intact group's commands once they started.
Accepting any two logs that name the same replaced group ID was rejected too: after a restore over a foreign log, that fleet's later overrides would match.

## Verification

Each directed test fails without its rule. Seeds 90596, 240322, 1130892, 2013120 and 2032120 passed with only this change. The tests replace the pinned seeds, whose schedules change with any edit.
Focused seeds also showed the documented case of B105, in which an intact group refuses an override that routers have seen. The simulated operator now repeats the override there, as `status` advises,
but never for a group that has lost its history. The bug was not shown on real processes.
