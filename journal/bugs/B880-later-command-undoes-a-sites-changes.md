# B880: One command in a recovery undoes the lost log's changes to its whole site

- **Status:** fixed
- **Found by:** independent testing of 9e5bf771
- **Tests:** `TestCommandBeforeTheUpgradeUndoesNoOtherChangeInItsSite` and `TestRemovalBeforeTheUpgradeSurvivesTheTruncationOfItsAuditRecord` in `internal/control/leader`
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** The state machine reads names from the audit log, for the commands that the replay log lacks.

## Symptom

A worker's machine was replaced after a backup. The backup was restored while one control node still ran v0.5.0, and the operator drained a lost worker of the same site.
After the upgrade, the replaced worker had its old key and address again, and was unreachable. Nothing reported that. 7cf20d5c kept the replacement.

## Cause

The replay log has no command from below cluster version 6, and drops old ones beyond 256 KiB. For those, the adoption knew only which sites had changed, and kept every surviving entry of such a site.

## Fix

The audit log names the nodes of those commands, so each decides only its own node, and only the part that it changes: the machine, the address and slots, or the drain.
The rule for the whole site remains where the audit log has truncated a list of names, or dropped a record.

## Verification

700 random histories ran on both commits, with stale routers, reverted groups, earlier recoveries, and backups and records of v0.5.0. They had about 7,560 confirmed values.
7cf20d5c lost 1,620. The adoption lost 731, of which 68 had survived before. With the fix it loses 585. Two of those had survived before: a drain of a node that the lost log had removed, and a site's undrain that no record of v0.5.0 has.
Those totals overstate the losses, because the fixture's routers go on reporting a removed worker, which keeps it registered.
