# Slow control disks

## Problem

In 2 of 12 runs of `scenarios/performance`, three labs on one fresh VM lost every lease at the same time. A renewal is a
Raft write, so the guess was that control's fsync waited for the disk that it shared with 156 workers.

## Cause

One run on a fresh 32-core VM for each column, with `site-cap`, `pair-cap` and `changed-chunks` at once. A separate process
timed a 4 KB write with fdatasync ten times a second, and sampled `/proc/meminfo` and the disk's counters.

| | Commit b8cea79 | Commit 1e96096 |
| --- | --- | --- |
| Disk writes during the transfer | 2 MB/s, and a burst every 25 s | 320-370 MB/s throughout |
| Most dirty data during the transfer | 9.4 GB | 2.3 GB |
| Slowest fdatasync of the probe | 2.2 s | 0.4 s |
| Raft writes over 1 s; over 4 s | 138; 29 of 7,673 | 1; 0 of 8,888 |
| Elections after the first | 0 | 0 |
| Lapsed leases; failed requests | 72; 2,823 | 0; 0 |
| `site-cap`; `pair-cap`, over the floor | 1.043; 1.062 | 1.043; 1.058 |

The store started an fsync after 64 MiB. All workers receive at the same rate, so they all reached that threshold within
a few seconds. The disk took the first gigabytes at 2 GB/s and then stayed at 400 MB/s, as a rate limit with a burst
allowance would. For 14 s each of a Raft write's two fsyncs queued behind that burst.

The store now also syncs when a block arrives 2 s (with jitter) after the oldest unsynced one. At 32 MB/s or more the
byte threshold comes first, so a fast transfer is unchanged. The right column includes the changes below, but they do not
shorten a write. Labs whose mean rate exceeds their shared disk's will still lose leases.

Wrong guesses:

- **Journal commits.** The file system has no journal.
- **Deletions.** Discarding 7 GB/s after a run left the probe at 0.1 s.
- **The build's dirty pages.** They were 0.5 GB, and the lapse came 75 s into the run.
- **A leader that misses heartbeats.** No election happened: a blocked follower counts no ticks.
- **The flush.** An `O_DIRECT` write without any flush waited 0.8 s in the same queue, so a log file of our own would have
  shortened the stall but not removed it.

## One slow disk also lapsed leases

Once `slow_disk` reached control nodes, it showed a defect that does not need a shared disk. A leader whose writes outlast
the election timeout is replaced. One whose writes are a little shorter keeps sending heartbeats, and each renewal waits for
three writes: the one in progress, its own, and the next batch's, which preceded the reply. Routers gave up after 5 s.

Each cell is one run of 35 s on 5 sites with 10 routers: lapsed leases, and the time of a rollback where it differs.

| Duration of a write | Before | Transfer | Transfer and early reply | Transfer and 10 s timeout | All three |
| --- | --- | --- | --- | --- | --- |
| Leader, 0.8 s | 0; 9.3 s | 0; 2.8 s | | | 0; 2.9 s |
| Leader, 1.4 s | 2; 10.3 s | 0; 2.8 s | | | 0; 2.8 s |
| Leader, 2 s | 0; 2.8 s | | | | 0; 2.5 s |
| All nodes, 1.4 s | 1 | | 0 | 0 | 0 |
| All nodes, 1.8 s | 10 | | 0 | 0 | 0 |
| All nodes, 2.4 s | 10 | | 13 | 97 | 0 |

- **Transfer:** after two slow writes, the leader hands over to a peer that reports a fast one. The report must be newer
  than the first slow write, or a stall of every disk would start elections that need those disks.
- **Early reply:** the leader applies committed entries before it writes later ones.
- **10 s timeout:** a grant that takes 6 s still gives 4 s of lease.

Not built: Raft's asynchronous storage writes. They would let a slow leader commit on its followers' disks, but it applies
only entries that are on its own, so it would still have to hand over.

With writes of 1 s on every node, no report reaches the gate within 3 s, and rollouts stall with that reason. The first
version of the `all-slow` case held the fault until the rollout ended, and so never ended; the fault now lasts 30 s.
If every disk slows down during an early release, requests queue until the cancellation commits: 5.8 s with writes of 1.4 s.

## A slow rejoin

An erased control node had twice taken about 20 s to rejoin on an overloaded host. A rejoin is three membership changes in
sequence, each with a log entry and a snapshot, between the writes of renewals. Time until the node votes, one run each:

| Fault on all control nodes | Rejoin |
| --- | --- |
| None | 1.5 s |
| Writes of 0.5 s | 8.0 s |
| Writes of 1 s | 19.7 s |
| A twelfth of the processor time | 2.9 s |
| A fiftieth of the processor time | 19.6 s |

A rejoin thus takes about 18 writes, and either kind of overload can explain 20 s. The original runs recorded no write
times, so which one it was is unknown. The node casts no vote meanwhile, and nothing was changed.

## Slow disks and the pause timeout

Routers refuse requests once an early release has had no outcome for 3 s, so that a lost quorum fails quickly. With writes
of 1.4 s on every control node, the cancellation took 5.6 s, and `control-disk/cutover/all-slow` began to fail.

| Rule | Refused requests |
| --- | --- |
| A fixed timeout | 264, 227 |
| Each grant restarts the timeout | 130, 168, 125: grants are as slow as the cancellation |
| A control node that knows a leader and is inside a slow write also restarts it, through its watch streams (chosen) | 0, 0, 0 |

A longer timeout would delay every refusal after a real loss of the quorum.

`control-disk/wave/all-slow` later refused 180 requests, which was first blamed on a busy host. The logs showed that the leader sent no notice. After any change of
the state, its watch streams waited for the goroutine that was writing. The followers sent none either, because they applied the release 2.6 s after the leader.
A stream now sends notices from a goroutine that never waits for that one, and in every phase.
