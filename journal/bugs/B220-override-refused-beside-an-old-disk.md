# B220: An override is refused while a control node polls with a disk from before group IDs

- **Status:** fixed
- **Found by:** independent testing of 0bde4bb
- **Tests:** `TestOverrideIncludesANodeThatPollsWithALogFromBeforeGroupIDs` in `internal/control/consensus`
- **Changelog:** An override succeeds while another control node runs on a snapshot from before cluster version 4.
- **Upgrade step:** none
- **Cost:** none

## Symptom

One of three control nodes was dead, and a second had returned to a snapshot from before an upgrade. Each override failed with advice to repair the network.

## Cause

B182's fix ignores such a node's reports, so the override took it for silent.

## Fix

The override counts it as answering, and waits for it to leave the old generation. Its log is still no source.

## Verification

The test fails without the change.
