# Comparison with aria2

## Problem

A ratio to a peer means something only if the peer is set up well. `gulmora lab peer` runs one aria2c 1.36 for each
origin and worker of a scenario, through the same proxies. A tracker inside the command decides who connects to whom.

Every difference favours aria2. It has no TLS, fsync, engine load, commit, requests or faults. Its clock starts after
all processes have announced themselves. For a partly changed model it is given only the changed bytes.

## Arrangements

| Name | Connections |
| --- | --- |
| `swarm` | Every node knows every other. |
| `gateways` | One worker of each site joins the swarm, and feeds a tree inside its site. |
| `chain` | The sites form a line, so each sends one copy. |
| `stripes` | One torrent for each remote site, on 11 trees that share no link. This is gulmora's design, fixed in advance. |

The last two have no second path: one dead worker stops everything behind it.

## Tuning

Time until 70% of every site has verified files, divided by the floor of 112 s. 12 sites x 5 workers, 280 MB. These are
single runs on a machine that other work was loading, so small differences mean nothing.

| Links | Arrangement | Torrents | Piece size | Ratio |
| --- | --- | --- | --- | --- |
| Site caps | `swarm` | 1 | 64; 256 KiB | 2.08; 2.34 |
| | `swarm` | 5 | 64 KiB | 2.72 |
| | `gateways` | 1 | 64 KiB | 1.31 |
| | `chain` | 1 | 16; 64; 256 KiB | 1.23; **1.13**; 1.24 |
| | `stripes` | 11 | 64 KiB | 1.27 |
| Pair caps | `swarm` | 1 | 64 KiB | 3.59 |
| | `stripes` | 11 | 16; 64 KiB | 1.30; **1.30** |
| Uneven pair caps | `swarm` | 1 | 16; 64 KiB | 3.65; 2.89 |
| | `swarm` | 5 | 64 KiB | **2.79** |
| | `gateways` | 11; 33 | 64; 16 KiB | 3.53; 3.74 |

Not run, because arithmetic excludes them: `chain` under pair caps uses one link of 11, and on uneven links the equal
`stripes` cross a link with a tenth of the rate. Trees weighted for the uneven matrix would probably beat the swarm, but
computing them is no longer configuration.

## Repeated with enough CPU

One run at a time with disks in memory. A run needs 2 to 3 cores, and had 5 or 10.

| Links | Arrangement | Seconds | On cores that other work saturated |
| --- | --- | --- | --- |
| Site caps | `chain` | 125.8, 127.9 | 125.9 |
| Pair caps | `stripes --torrents 11` | 142.5, 143.9, 144.6 | 181.0 |

These agree within 3% with the fastest earlier runs, 127 s and 146 s.

## Mistakes

- The first trees gave a node three children, since aria2 unchokes three peers. The chain then took 1.92 times the floor
  (140 MB, on an overloaded machine) and moved 1.11 copies. aria2's log showed 478 chokes on four sites, and `BtLeecherStateChoke.cc` the cause: the parent,
  as the fastest sender, takes one of the three slots. With two children the chain takes 1.13. The first figure would
  have nearly doubled gulmora's apparent lead.
- Nine concurrent runs on one machine starved it of CPU, and the same settings gave 1.28-1.53 for `chain` and 1.42-1.44
  for `stripes`. Load can only slow the peer, so comparisons use its fastest run.

## Conclusion

One swarm takes 2 to 4 times the floor, and brings about two copies into each site. On even, healthy links a
well-arranged aria2 is within 1.12 to 1.27 of the floor, so nothing can be twice as fast there. The room for a factor of
two is on uneven links and in short transfers.
