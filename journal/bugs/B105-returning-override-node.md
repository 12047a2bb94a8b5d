# B105: A node that crashed after an override returns, and discards confirmed changes

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestUnfinishedRecoveryYieldsOnlyToLaterCommands` in `internal/control/consensus`
- **Changelog:** A control node that returns with an unfinished override no longer replaces a group that has confirmed commands since.
- **Upgrade step:** none
- **Cost:** If routers saw the discarded recovery, they need another override.

## Symptom

The stopped majority had formed the old group again, and confirmed a push and a drain. When the overriding node started, they joined its generation, and both changes were lost.

## Cause

Every member joined any later generation.

## Fix

A generation's number is the time of its override. A member with a leader refuses a generation that is still recovering if its own audit log has a later change, and the sender rejoins the old one when the leader refuses it.
Without a later change the new generation still wins, so routers that saw it recover by themselves.
At first any member could make the sender leave. The simulation then let a group that had been founded again defeat its own override, so only a leader with an intact history can.

## Verification

Without the rule the test fails. `recovery/returning_override_node_discards_confirmed_changes` passes, with no refused request.
The control runs pass too.
