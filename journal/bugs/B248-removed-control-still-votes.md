# B248: Stopping removed control nodes as documented loses the quorum

- **Status:** fixed
- **Found by:** independent testing of ecccb42
- **Tests:** `TestRemovalOfAControlNodeReturnsOnlyOnceItHasNoVote` in `test/access`
- **Changelog:** `node remove` and `site remove` return only once the removed control nodes no longer vote, so that stopping them cannot cost the quorum.
- **Upgrade step:** none
- **Cost:** Such a removal takes up to an election longer. It exits 1 after a minute if the remaining voters have no running majority.

## Symptom

All three control nodes were replaced, and each was stopped after `node remove`, once its `/readyz` failed. They still voted, so three of six voters remained, and every site refused.

## Cause

The command returned when the registry had changed, before the Raft membership followed. A removed leader first transfers its leadership, and `/readyz` fails on every node during that election.

## Fix

The command waits until a leader's membership lacks the nodes. The manual names the command's success as the signal.

## Verification

The test fails without the fix. `B248_removed_control_is_unready_while_it_votes` passes, also with `--single`, `--no-wait` and its control.
