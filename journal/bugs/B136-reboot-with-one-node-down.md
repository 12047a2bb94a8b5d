# B136: A reboot of one control node while another is down needs an operator

- **Status:** open
- **Found by:** the design of the start-up poll (journal/control-recovery.md)
- **Tests:** `TestRunningMajorityElectsALeaderAfterAReboot` in `internal/control/consensus` (expected to fail)
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** none
- **Known issue:** If one of three control nodes is down and a second reboots, the group has no leader until the first returns or an operator runs `quorum override`.

## Symptom

Of three control nodes, one is down and a second reboots. The running majority elects no leader, and every site refuses once its lease lapses.

## Cause

The third node cannot tell a reboot from a restored snapshot, which may have forgotten a change that the first two had confirmed.

## Fix

None. journal/control-recovery.md shows that no rule is safe after a power loss, and that the one safe rule for a clean reboot would make a plain restart need an operator instead. No further attempt was made.

## Verification

The test shows that no leader exists after a minute.
