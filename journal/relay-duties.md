# Relay roles: restarts and load

A *role* is fetching a stripe for a site (owner), serving it to other sites (contact), or both in the origins' site
(sender). Two runs on one-core VMs showed that a whole rollout waits for the slowest role holder.

## Restarts

On 8 x 90 VMs, one stripe arrived about two minutes late after its sender and that sender's backup had restarted.

The first guess was that a restarted worker reports good health until it has its manifest. That was true, but lasts
milliseconds. A simulated rehash of 25 s did not reproduce the delay either: with caps on network cards alone, no restart
cost over 0.9 s, because the lag detector covers the rehash and the other stripe takes the bandwidth. It appeared once a
machine's uploads and downloads shared one processor. There were three faults:

1. After a sender and its backup, the next preference was the other sender, whose one core then sent everything.
2. A worker took its role back as soon as it was no longer slow, although it was still behind and loading its engine.
3. A worker whose download was paused by the rehash of the current version reported good health for the target.

Simulated: 4 x 12 workers, pair caps, a floor of 100 s, and 102.7 s without a fault. A processor moves 3.2 times the
floor's rate, and half of that after a restart. Seconds until all other workers have the version, as the median of 3
seeds, for a restart just before the rollout / 10 s into it:

| Design | Sender | Sender and backup | Owner and backup | Contact and backup |
| --- | --- | --- | --- | --- |
| Before (b8cea79) | 109.0 / 104.0 | 122.2 / 111.1 | 110.2 / 108.6 | 103.7 / 105.5 |
| **Now** | **103.3 / 102.8** | **103.4 / 103.1** | **103.4 / 103.3** | **103.3 / 103.1** |
| Without: a second failover goes to an idle worker | 103.3 / 102.8 | 131.1 / 120.1 | 103.4 / 103.4 | 103.3 / 102.9 |
| Without: a backup keeps the role | 109.1 / 105.6 | 109.5 / 103.4 | 106.5 / 104.8 | 103.3 / 103.1 |
| Without: unhealthy until caught up | 103.8 / 103.0 | 103.9 / 103.1 | 103.2 / 103.7 | 103.3 / 103.0 |
| Without: the origins' site is paced | 103.3 / 102.8 | 103.4 / 103.1 | 103.3 / 103.3 | 103.1 / 102.8 |

```
go test ./internal/model/relay/simulation -run RestartOfRelayWorkers -v -seeds 3
```

Catching up gains little here, but it is the only rule in sites of fewer than 8 workers, where roles do return.
Pacing gains nothing here. It frees the origins' site for requests, and took the coarse simulation of 12 x 60 workers and
140 GB from 1.143 to 1.024 times the floor (measured together with the other three changes). Its cost: when every
other site is 20 times slower, the origins' site takes 120 s instead of about 65 s, which matters only if those sites
are drained. That bound is a quarter of an owner's peak rate. The first choice, two thirds, would have left the origins'
site of the VM runs saturated.

With real processes, `gulmora lab run scenarios/performance/role-restarts.yaml` restarts a sender, an owner, a contact and
their backups at once, a quarter of the fleet. The floor is 60 s. Medians and ranges of three runs, with disks in memory:

| Restart | Before (b8cea79) | Now (a0edf85) |
| --- | --- | --- |
| None | 63.4 s (63.4-63.6) | 63.3 s (63.2-63.5) |
| Just before the rollout | 85.6 s (85.5-86.6) | 67.0 s (67.0-67.3) |
| 10 s into it | 83.4 s (83.3-83.4) | 66.7 s (66.3-66.7) |
| The same with erased disks (one run, on saturated cores) | 85.9 s | 70.5 s, at eb16d23 |

Other runs of the fix on saturated cores took up to 74 s, against up to 69 s without a restart. In a traced run the backups were at
full rate within 2 s, and the links then ran about 5% slower while the six workers caught up through capped machines.

No reproduction came near two minutes, so the client traffic that flooded the links in that run probably did the rest.

Other faults on the same simulated fleet, one seed:

| Fault | Time | Bound from the lost links | Copies out of the origins' site |
| --- | --- | --- | --- |
| None | 102.7 s | 100 s | 1.02 |
| One of the origins' three links is cut halfway | 128.5 s | 125 s | 1.01 |
| A site is down for 15 s, and its workers rehash for 15-30 s: the other sites | 113.7 s | 110 s | 1.03 |
| The same: that site | 135.3 s | 130 s | |
| An owner's upload falls to a tenth of the rate halfway: before | 124.3 s | 100 s | 1.16 |
| The same, now that an owner compares its stripe with its neighbors' | 104.2 s | 100 s | 1.03 |

## Load in large sites

With 90 one-core VMs in two of 8 sites, a healthy rollout took 1.19 times the floor. Every owner and sender there was
saturated. It had each block first, so all six of its subscribers asked it for every block: it uploaded its stripe 3 to 8
times locally, and its wide-area flows starved. The simulation had always reported such a figure (2.5 copies from the
busiest worker), but had no processor for it to exhaust.

Simulated with those links and a floor of 45 s, one seed. The slowest processor moves the stated MB/s, and a wide-area byte
costs three local ones, as on the VMs. With unlimited processors the first row takes 1.08.

| Design | 90 workers: 55 MB/s | 47 MB/s | 40 MB/s | Network cards at 1.1 times the rate |
| --- | --- | --- | --- | --- |
| Every subscriber asks the owner | 1.19 | | | 1.11 (24 workers) |
| One offer, late announcements, and role holders asked last (bf34224) | 1.08 | 1.15 | 1.38 | 1.41 (24) |
| The same with four owners | | 1.09 | 1.09 | 1.47 (48) |
| **Four owners, one offer and late announcements** | | **1.09** | **1.09** | **1.08** (48) |

- Asking role holders last looked safer, but wastes their upload when the site needs it. A delay of one second alone lets
  a saturated site use it.
- In a site of 60, owners are 15 apart on the ring and subscribe to each other. Offers to another role holder were withheld
  again, and an owner uploaded 0.65 copies instead of 0.25. Offers now go only to workers without a default role.
- Four owners cost about 0.4 s where processors are no limit, so small sites keep two. They cost more with few blocks:
  see Limits.

With real processes on emulated links, one run each, an owner's local upload fell from 1.93 copies of the model (24 workers)
to 0.26-0.30 (48 workers), and a contact's from 0.9 to 0.02.

## The last 3 s

Under pair caps, 8 x 8 simulated workers finish 3.3 s after the floor, and every link is busy until the last second or two. The time
is lost at the start: 0.6 s until the sites learn of the rollout, then the manifest, the first block, its announcement
and the request for it. None of these was kept (3 seeds):

| Change | Effect |
| --- | --- |
| Four spare requests in a window instead of two | +0.4 s |
| Announcements to other sites every 50 ms instead of 150 ms | -0.2 s |
| Blocks of half the size | -0.2 s |
| A pipeline of 300 ms instead of 800 ms | -0.6 s, but short pipelines lost 8-25% on real TCP |

## Limits

- Every flow keeps at least two blocks in flight, and four owners double the flows. That is a regression where those blocks
  are a large share of the model or take seconds each. It was found late and is not fixed:

  | Case | Two owners | Four owners |
  | --- | --- | --- |
  | `site-size.yaml`, 12 x 60 real processes, 733 blocks | 67.8 s (before all these changes) | 72.3 s, up to 1.08 copies into a site |
  | The same, simulated | 64.3 s, 1.01 copies | 69.4 s, 1.05 copies |
  | The same with 4,273 blocks and a floor of 112 s | 115.6 s, 1.006 | 116.3 s, 1.008 |
  | 30 x 200 simulated, 7,451 blocks of 128 MiB | 1.037 times the floor (before all these changes) | 1.234, and 1.22 copies |

  In the last case a block takes 12 s on each of 116 flows, and one worker dialed 343 peers, which suggests timeouts and failovers.
  With 4 MiB blocks the same fleet finishes 2.7 s after the floor. Choosing the number of owners from the manifest as well as
  from the site's size would probably avoid both cases.
- A site that returns starts to fetch the target only when its first worker has rehashed. The store rehashes all versions
  together, the previous one included.
- A sender or a contact whose upload alone is slow is still bypassed only when another stripe ends.
