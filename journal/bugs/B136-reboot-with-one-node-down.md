# B136: A reboot of one control node while another is down stops every site

- **Status:** fixed
- **Found by:** the design of the start-up poll (journal/control-recovery.md)
- **Tests:** `TestSitesServeAndStatusShowsTheOutageWithoutAControlMajority` in `test/faults`, `TestRebootedNodeElectsNoLeaderWhileAnotherIsDown` in `internal/control/consensus`
- **Changelog:** Sites keep serving without a control majority.
- **Upgrade step:** none
- **Cost:** Changes stay frozen until the third node returns or an operator runs `quorum override`. A fleet of under three sites has no witnesses, and still stops.

## Symptom

Of three control nodes, one is down and a second reboots. The running majority elects no leader, and every site refuses once its lease lapses.

## Cause

The third node cannot tell a reboot from a restored snapshot, which may have forgotten a change that the first two had confirmed.

## Fix

[Witnesses](../witness-leases.md) keep every site serving for six hours without a leader. The election itself is unchanged.

No other rule for it is possible while a restored disk must not lose a confirmed change. Call the nodes X, Y and Z, and require both of these:

1. With Y down, X and Z elect a leader after X's machine has restarted. That is this bug.
2. With Z cut off, the running X and Y confirm changes, also if Y had been silent until then. That is the availability of a majority.

Let Y be silent, copy X's disk, and cut Z off at that instant. Y returns, and by 2 it confirms a change with X. Y then dies before any router learns of the change, and X's machine restarts on the copy. Z reconnects.
X, Z and every router are now in the same state as if X had lost power at the instant of the copy, with Y dead throughout. By 1 they elect a leader, and the change is lost, although only one disk was restored.
The same run with a copy of the cleanly stopped X, and a restart of its process, covers a clean reboot: a stopping process cannot know which of the two follows.

So each rule only moves the outage:

| Rule | What then needs an operator |
| --- | --- |
| The leader removes the vote of a node that stays down | Z fails or is cut off, and Y returns with its process or its marker. A partition that moves from one site to another does that. |
| A stopping node hands its marker to Z | The nodes stop cleanly in the order Y, X, Z, and only X and Y start again. The model also shows that it is unsafe with five nodes. |
| Routers acknowledge each commit | Any change while the routers are down, and they become part of the quorum. |
| Trust the disk after a reboot | Nothing, but a restored snapshot silently loses confirmed changes. |

A narrower form of the last rule was built: after 6 s, X trusts its disk if a running voter answers and reports no newer log. It makes this bug's test pass, but
`TestRestoredDiskCannotElectStaleLeader` then elects a leader without a confirmed entry, and seed 8 of the simulation violates log agreement. A voter that was cut off has no newer log either. It was not kept.

The present rule keeps 2, and turns 1 into a visible freeze. Five control nodes tolerate one dead node and one reboot. journal/control-recovery.md has the model's results.

## Verification

One test shows that no leader exists after a minute. The other shows on real processes that every site still serves, and that `status` says so.
