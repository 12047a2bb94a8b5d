# B651: A restarted worker takes a dead worker's entry

- **Status:** open
- **Found by:** a test on real processes
- **Tests:** `TestRestartOfAnEphemeralWorkerKeepsADeadOneInTheGate` in `test/access` (expected failure)
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** none
- **Known issue:** Any ephemeral worker that becomes ready takes the entry of a dead one, also after a clean restart, so a rolling update of a site with dead workers lowers the total of its 70% gate.

## Symptom

A site had three ephemeral workers of 16 slots. One was killed, and another was stopped cleanly and started again. The site's total fell from 48 to 32, although nothing had replaced the dead worker.

## Cause

The leader pairs each worker that enters the gate with a dead one ([kubernetes.md](../kubernetes.md)). It cannot tell a dead pod's replacement from that of a pod that has left.
The opposite order is wrong too: a replacement that is ready before its predecessor dies leaves a dead entry, which needs `node remove`.

## Fix

None yet. A clean departure could leave a vacancy that the next worker fills first, but after a scale-down such vacancies would keep dead workers registered, and stall rollouts.

## Verification

The test compares the site's registered slots before the two stops and after the start.
