# B129: With a state above 8 MiB, an upgrade never reaches cluster version 5

- **Status:** fixed
- **Found by:** independent testing of 6c7ca13
- **Tests:** `TestClusterVersionRisesWithALargeState` in `internal/control`
- **Changelog:** none, because no release had the bug.
- **Upgrade step:** none
- **Cost:** none

## Symptom

A fleet with 10,000 keys and 6,800 audit records stayed at version 4 with no message, and its idle control nodes used 1.4 cores.

## Cause

The fix of [B1](B001-refused-pause-splits-state.md) puts the leader's state in the entry that raises the version. An entry was limited to 8 MiB. The leader dropped the error, and encoded the state again in each step.

## Fix

The state is compressed, and an entry may have 60 MiB, which holds any snapshot of the 64 MiB limit that compresses by 7%. A failed raise is logged, and repeated after 3 s.

## Verification

With the old limit the test's 9 MiB of random bytes never commit. `operator/large_state_blocks_cluster_version` passes.
