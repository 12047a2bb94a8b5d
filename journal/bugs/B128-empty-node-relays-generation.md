# B128: An empty control node relays another fleet's generation

- **Status:** fixed
- **Found by:** independent testing of f87a58a
- **Tests:** `TestEmptyNodeDoesNotRelayTheGenerationOfAnotherFleet`, `TestOverrideUsesTheLogOfTheGroupThatRoutersHaveServed` in `internal/control/consensus`
- **Changelog:** An empty control node no longer spreads the generation of another fleet's disk, and an override never uses that disk's log.
- **Upgrade step:** none
- **Cost:** Messages between control nodes have one more optional field.

## Symptom

With one empty and one foreign disk among five, every node retired its Raft ID. Among three, the override used the foreign log.

## Cause

An empty node has no group ID, so it joined the foreign generation, and the check of B104 let its messages pass.

## Fix

A member joins a later generation only through a node that has its log or is starting it. A node without either returns to an earlier generation that has a log.
Between two groups, the one that most routers have served wins, and otherwise a majority of members. An abandoned log is no source for an override.
The script then still failed in one of two runs. A disk may not mark the end of its recovery as committed, and a recovering node sent no group ID. It now does, and only members of one generation skip the comparison.

## Verification

Without these rules both tests fail. `recovery/empty_control_relays_foreign_generation` passes, also with `--override`.
The control runs pass too.
