# B900: Silent sites delay the handshakes with healthy ones

- **Status:** fixed
- **Found by:** a test on real processes
- **Tests:** `TestSilentSitesDoNotDelayHandshakesWithOthers` in `internal/net/transport`
- **Changelog:** none, because no release has the bug
- **Upgrade step:** none
- **Cost:** Beside about 20 silent routers or more, a handshake with a healthy site still waits up to 1 s for a slot.

## Symptom

Four sites of 10 routers were paused, and a site without a running worker spilled to the one healthy site. These are the seconds until it spilled again,
in one run of each binary on 4 shared cores, with simulated round trips of 80-250 ms.

| After a restart of | 7cf20d5c, with 16 slots | The window, in order of arrival | The window, fewest open handshakes first |
| --- | --- | --- | --- |
| The healthy site, from its first answer | 0.1, 0.1 | 7.9, 7.1 | 1.3, 1.1 |
| The spilling router | 3.5, 3.4 | 11.6, 10.6 | 3.6, 3.4 |

## Cause

A router tries every router of a site that has no usable one. A paused process, or a proxy in front of a lost one, accepts the connection, so each attempt holds a slot for 1 s and halves
the [window](../mesh-and-start.md#thirty-sites). Two slots serve 20 such peers, whose attempts last 10 s. With more, the queue never ends, and a healthy peer waits behind all of it.
That queue also postponed every peer's deadline for good, so only a failed handshake replaced a frozen peer.

## Fix

The next slot goes to the site with the fewest open handshakes, and only a site without an open one postpones the deadlines. The window and its rate are unchanged.
A second window for silent sites would remove the last second, but on busy machines every site looks silent, and the rate would double.

## Verification

The table's last column. The start of 30 sites was not measured again.
