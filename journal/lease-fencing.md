# Lease fencing

## Problem

Once a client has seen epoch N, no site may admit a request at N-1. Clients carry no state, clocks are not synchronized,
and asking the control group for each request would add 80-250 ms. So routers decide from leases, and a cutover needs one
instant: no admission at N-1 after it, and no visible byte of N before it. Any router or the leader can die at that instant.

## Prior work

| Source | Idea | What differs here |
| --- | --- | --- |
| Gray and Cheriton's leases ([summary](http://www-cs-students.stanford.edu/~dbfaria/quals/summaries/Gray-1989.txt)) | A write waits until each holder approves or its lease expires. | Holders that have approved must keep serving while a dead one expires. |
| [CockroachDB's global tables](https://www.cockroachlabs.com/blog/global-tables-in-cockroachdb/) | A write takes effect in the future, so readers rarely block. | That needs a bound on clock offset. Grants here carry durations, and need only a bound on rate. |
| [etcd issue 15247](https://github.com/etcd-io/etcd/issues/15247) | A deposed leader, stuck in fsync, kept renewing and revoking leases. | Renewals are log entries, and an expiry names the grant that it ends. |

## Four designs

| Design | Protocol |
| --- | --- |
| Wait for expiry | Stop renewing, and grant N once every lease has expired. |
| Revoke and acknowledge | Routers queue requests and acknowledge. N starts once all have acknowledged or expired. |
| Scheduled | Grants say "N-1 until T, N from T", with T one TTL after the commit. |
| Scheduled with early release | Try to revoke for 1 s, and fall back to the schedule. |

Commit `2f14c57` has all four; the last two remain, behind `early_release`. Its `scenarios/traffic/cutover-designs.yaml`
runs one rollback on 12 sites at 80-250 ms and 200 requests/s, with a TTL of 10 s and no client retries. A site dies as the
commit is proposed; the leader or its site dies 300 ms later. Figures exclude the dead site, and are the median and range
of three runs. No run broke a promise.

| Design | Fault | Rollback, s | Failed requests | Slowest first token, s |
| --- | --- | --- | --- | --- |
| Wait for expiry | none | 11.38 (11.36-11.40) | 211 (188-224) | 0.07 (0.06-0.07) |
| | site | 11.28 (11.19-11.40) | 191 (190-195) | 0.10 (0.08-0.10) |
| | leader | 11.57 (11.55-11.68) | 253 (238-258) | 0.10 (0.07-0.10) |
| | leader's site | 11.68 (11.61-11.70) | 214 (203-260) | 0.09 (0.08-0.09) |
| Revoke and acknowledge | none | 1.16 (1.16-1.16) | 0 | 0.45 (0.44-0.46) |
| | site | 10.52 (10.52-10.56) | 0 | 9.81 (9.81-9.84) |
| | leader | 2.52 (2.33-2.67) | 0 | 1.78 (1.54-1.95) |
| | leader's site | 10.61 (2.49-10.62) | 0 | 9.88 (1.77-9.92) |
| Scheduled | none | 10.53 (10.53-10.57) | 0 | 0.22 (0.17-0.25) |
| | site | 10.59 (10.55-10.61) | 0 | 0.21 (0.19-0.23) |
| | leader | 10.62 (10.61-10.62) | 0 | 1.44 (1.41-1.69) |
| | leader's site | 10.62 (10.61-10.62) | 0 | 1.46 (1.36-1.46) |
| Scheduled with early release | none | 1.15 (1.15-1.16) | 0 | 0.44 (0.43-0.44) |
| | site | 10.53 (10.52-10.55) | 0 | 1.19 (1.14-1.20) |
| | leader | 10.62 (10.62-10.62) | 0 | 1.50 (1.45-1.50) |
| | leader's site | 10.62 (10.61-10.62) | 0 | 1.53 (1.42-1.66) |

Up to three labs shared 7 cores of a 32-core EPYC VM, and later five shared 16, with disks in memory. Those cores were at most
69% busy. The generator's p99 send delay was 1-16 ms, and the steady p99 first token 54-107 ms, of which 50 ms are prefill.
The last row exceeded the 1.5 s limit on the delay in one run; [retrying](#retrying-after-a-leaders-crash) and
[reordered grants](#reordered-grants) describe the later fixes.

The first comparison ran nine labs at once on a real disk, which overloaded the VM: the steady p99 was 0.11-0.95 s. It ranked
the designs alike, but early release's slowest first token was 0.69 s (0.52-0.76) with no fault and 1.91 s (1.56-2.11) without
the leader's site, both over their limits.

**Chosen: scheduled with early release.** Waiting for expiry refuses about a second of the whole fleet's requests at every
cutover. Revoking stops the fleet for a TTL when one site dies. The schedule alone disturbs clients least, but adds 10 s to
every rollback, and 9% to a 112 s floor. Early release has the speed of revoking, and a pause that does not grow with the TTL.

## What each change gained

These runs had two or three labs at once and their disks in memory, and a steady p99 of 55-68 ms. A delay is the slowest
first token minus the steady median. The p99 is over the 30 s after the command (`cooldown: 29s`).

| Early release, healthy fleet | Rollback, s | Longest delay, ms | p99 increase, ms |
| --- | --- | --- | --- |
| Default | 1.18 (1.16-1.19) | 395 (394-411) | 27 (17-70) |
| Without staggering | 1.17 (1.15-1.18) | 429 (412-429) | 136 (128-139) |
| Without batched renewals | 1.18 (1.16-1.19) | 410 (400-418) | 31 (22-100) |

- The floor for the pause is the farthest router's round trip plus one commit: 250 + 148 = 398 ms.
- **Staggering:** a router near the leader keeps admitting until its acknowledgement would arrive with the farthest one's.
  It cannot shorten the longest pause, but it is what brings the p99 under the 100 ms limit. The overloaded runs showed no gain.
- **Batching** gains nothing on disks in memory. On the overloaded machine's real disk, the rollback took 1.41 s (1.38-1.53)
  with it and 1.62 s (1.52-1.63) without.

In the same quiet conditions, the longest delay was 1.15 s (1.14-1.17) after the loss of a site, and 1.41 s (1.40-1.42) after
the loss of the leader's site.

## Retrying after a leader's crash

A cutover first had one attempt at early release. A new leader must cancel it, because routers have already queued requests
for a failover, and a dead site would add another second. The cutover then waited for the fence although every router was
responsive. On 64 machines, that took a rollout with faults from 1.17 to 1.27 times the floor.

| Option | Result |
| --- | --- |
| The new leader continues the attempt | Not built: with the leader's site dead, the pause is a failover plus the timeout, over 2 s. |
| Cancel, and retry in a numbered attempt | Chosen. Without the number, a delayed release counts for a router that has resumed; Spin and the simulation both find that. |

A retry waits until every holder's renewal shows that it has *seen the cancellation*. Merely hearing from a router is
not enough: it could receive both states at once, and its requests would wait through both pauses. After the leader's own
timeout, those renewals must arrive within another one, so a router that is always slow causes one pause instead of three.

The retry alone left the first pause as it was, and a new fault case showed that to be 1.7-2.0 s when a commit takes 250 ms.
The winner committed the empty entry of its term, and only then the cancellation. It now appends both at once. The Raft library
sends a new follower one append and waits for the answer, so the second entry is added to that message. The same cases then
took 1.2-1.4 s, but on less contended cores; the table isolates the gain of about one commit.

`cutover-designs.yaml --case early-release/leader`, three alternating runs, one lab at a time, with disks in memory:

| Fault, 300 ms after the proposal | Rollback before, s | After | Longest delay before, s | After |
| --- | --- | --- | --- | --- |
| The leader dies | 10.62 (10.61-10.63) | 3.19 (3.09-3.22) | 1.46 (1.44-1.49) | 1.25 (1.13-1.28) |
| Its site dies | 10.62 (10.61-10.70) | 10.61 (10.61-10.61) | 1.47 (1.45-1.47) | 1.19 (1.18-1.35) |

A leader that dies before its followers learn of the commit costs a whole election timeout, and a rollback takes about 5 s.
The Spin model has two attempts: a search with three was stopped at 1.8 GB.

## Reordered grants

With the leader's site dead, two of three runs had a slowest delay of 1.44 and 1.48 s, although the pause was 1.25 s or less. We had
assumed that the slowest request waits in the pause. The histories showed it 9 s later, at the fence, in the farthest site.

A new leader cannot extend N-1, so a router holds first tokens from the expiry of its last grant before the commit until the
fence. The leader appends queued renewals just before any other entry. The pushed state can therefore arrive before their
responses, and the router discarded a response with a lower log index. A rollback has two such entries 0.4 s apart.

| Option | Result |
| --- | --- |
| Accept an older grant only if the epoch and phase are unchanged | Not built: it still discards the grant that was appended with the commit. |
| Delay a pushed state while a renewal is in flight | Not built: it lengthens every cutover, and still depends on timing. |
| An older grant extends the epoch at which it was issued | Chosen. It precedes the next commit in the log, so it expires before that fence. The Spin model includes the rule. |

`cutover-designs.yaml` with the leader's site killed at four instants; alternating runs, seven at 100 ms and three
elsewhere, with up to six labs on 16 cores:

| After the proposal | Longest delay in the pause, s: all runs | At the fence, s: before | After |
| --- | --- | --- | --- |
| 100 ms | 0.38-0.43 | **1.60 (1.36-1.65)** | 0.60 (0.57-**1.502**) |
| 200 ms | 1.14-1.22 | 0.44 (0.35-1.44) | 0.47 (0.33-0.56) |
| 300 ms | 1.19-1.27 | 0.48 (0.33-0.54) | 0.46 (0.42-0.50) |
| 400 ms | 1.31-1.35 | 0.53 (0.49-0.54) | 0.49 (0.38-0.54) |

The first row is now the case `leader-site-loss-at-commit`. It missed the 1.5 s limit in six runs before, and **still does in one**.
The first three runs after the change took 0.68 s at most, and looked like a complete fix. But if the farthest router's renewal is
unanswered at the crash, its last grant is a renewal interval older. With the batch interval and the round trips, that gives a
delay of up to about 1.53 s. A shorter renewal interval would lower that bound, for more control traffic; it was not tried.

## What failed

- **A leader's crash during early release queued requests for 2.75 s** (one run), a whole failover. A router cannot resume
  N-1 by itself, because the activation may have committed. Followers now suspect the leader after two missed heartbeats in
  that phase; see [control-recovery.md](control-recovery.md).
- **The fence trusted the leader's boot clock alone.** A hypervisor pause that this clock does not count would let the leader
  extend N-1 past a successor's bound. The fence is now a deadline on both clocks, like a router's lease.
- **Recovery skipped drained routers.** The simulation restored a state in which every site was drained. The lost log had
  undrained them and served epoch 1, and recovery finished without a report and reused that epoch. The Spin model missed it,
  because it started with every router awaited. Only a drain during the recovery now excludes a router.
- **A slow control disk is on the critical path.** With the host's shared disk at 140 ms for each fsync, the slowest first
  token of a healthy rollback took 744 ms, and the rollback 2.0 s (one run, before batching).
- **A Spin model with two routers** had used 2 GB after two and a half minutes, and never finished. Routers interact only
  through the instant, so the model now checks one router against it: 5.9 million states, for any number of routers.

## Not built

- Starting prefill at N during the pause would hide the prefill time (50 ms in the lab, more on real engines). After a
  cancel, each such request would have to restart at N-1.
- A restarted router could release its previous incarnation's lease. Nothing proves that the old process is gone, so a
  router's crash delays an early release by up to one TTL.
