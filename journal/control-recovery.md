# Control recovery

## Problem

Raft assumes that a member remembers every vote and acknowledgement. A control node whose disk is
erased, or silently restored from a machine snapshot, breaks that: it can join a second majority
that lacks a committed entry, and one epoch is then committed twice. `go.etcd.io/raft` does not
detect this. At best it panics, when a heartbeat names a commit index beyond the log.

## Options

| Option | Result |
| --- | --- |
| Refuse to start on an empty disk; the operator replaces the member | A restored disk is not empty, so it goes unnoticed. |
| A new Raft ID at every start | Safe, but a group whose majority restarts at once can never recover by itself. |
| Poll the peers at every start; a new ID only after a proven loss | Chosen. It adds 1.7 s and one round trip to each start. |

## The first poll rule was unsafe

The starting design: poll until a majority answers as voting members, or every peer answers; then
vote only in later terms, for logs as new as the best reported one. That bounds the promises that
were already *used*. It misses those that are still *pending*. With five members, where X is restored:

1. **A pending acknowledgement.** X acknowledges entry e to leader L. After its restart it polls A, B
   and D, none of which has e. D then receives e, and L commits it with {L, X, D}. A is elected by
   {A, B, X} without e. Fix: the majority must include the leader of the highest reported term.
   This costs nothing when the leader is dead, because the three voters elect one themselves.
2. **A pending vote.** X votes for C in term 6. After its restart it polls L, A and D, all in term 5,
   and acknowledges e, which commits with {L, A, X}. D's vote then reaches C, which leads without e.
   Fix: a candidate counts votes for one election timeout, and a starting member waits 1.125 times
   that before its poll counts. Any election that used a forgotten vote is then over, and visible.

For the second case, votes could instead carry each voter's view of the others' incarnations. That
needs no clock, but incarnations have no order on a disk that can go back in time, so a mismatch can
only block the election. Leases already assume a bounded clock rate error, so the time limit won.

Both cases were found by reasoning, and the simulation confirms them: the mutations
`poll-without-leader` and `votes-never-expire` each lose a committed entry.

A third case was found only by the simulation, after 33,000 clean seeds:

3. **An entry that moves during the poll.** X has forgotten e, and needs every peer to answer. D answers
   without e. L then sends e to D, commits it with {L, X, D}, loses its own disk, and answers
   without e too. Only two of five disks are lost, and D holds e, but {A, B, X} elect a leader that
   lacks it. The answers were not a consistent snapshot. Fix: an answer names its process, and the
   poll starts over whenever a new one appears. That costs at most one more round of the poll.

## A restart while another node is down

The poll made one dead node and one restart, of three, an outage until an operator acted. The restarted node X and the
remaining node Z are a majority, but Z cannot know whether X and the dead node Y committed something that X has forgotten.

| Option | Result |
| --- | --- |
| Routers as witnesses of the log position | Unsafe, as below. |
| The leader demotes a dead voter, so that Z holds every commit | It does not help when Y dies just after X restarts, and Y and Z are then no longer a majority. |
| An automatic override | It loses confirmed changes silently, drops every lease, and takes more than one TTL. |
| Count a poll that every peer answers, without the 1.7 s delay | It covers only a death that follows the restart by more than two handshakes. |
| Inode and change time of `raft.db` | A volume rollback restores them too. |
| A marker of the last write, in shared memory | Chosen. In 3,000 simulated runs at 80-250 ms, the group has a leader a median of 3.6 s after the start, and at most 6.3 s. It costs two 16-byte writes to a tmpfs for each Raft write. |

**The counterexample for witnesses** (`BROKEN_ROUTERS_AS_WITNESSES` in `spec/member_recovery.pml`). Leader Y commits an
entry with X, and confirms it to the operator. Before any router or Z receives it, Y dies and X is restored to a copy from
just before. X's log covers everything that any router has seen, so X and Z elect a leader without the entry. The model
already grants that every router answers and that Y has stopped. Making it safe needs a witness's acknowledgement before
every commit, which puts routers into the quorum. The dead node's site usually takes its routers with it, too.

After a power loss no rule can be safe: the same run with an intact disk, in which the entry was never sent, leaves X, Z
and every router in the same state.

**A clean reboot** looked solvable, since X could leave its marker with Z as it stops. The model lets Z discard that marker at the next
message between the two.

| Rule | 3 members | 5 members |
| --- | --- | --- |
| X keeps its own marker too (`BROKEN_MARKER_COPIED_TO_PEER`) | Unsafe | Unsafe |
| X erases its own (`BROKEN_MARKER_MOVED_TO_PEER`) | Verified, in 6.6 million states | Unsafe |

In each failure X starts while Z is cut off, takes part in an election, and is restored to a snapshot of the stopped machine, for which Z then vouches.
The one safe cell is not built. A stopping process cannot know that a reboot follows, so it would give up its marker at a plain restart too. If Y then
returned and Z died, a running majority would need an operator after a process restart, which it does not today. The model also has no growth from three members to five.

Each write stores a random ID. The marker holds the old and the new ID during the write, so a crash at any point still
matches. A counter would not do: a copy from an abandoned history can have a higher one. The model rejects two
simpler rules: a marker that is written during the poll, and one that is written before the log reaches the vote floor.
Either lets a second restart verify a restored disk.

The first version passed its unit tests, and then had no leader for 30 s in one of eight runs on real processes. A restarted
voter knows no last leader, so it computed the same campaign slot as its peer. The two split the vote, reset their timers
together and did so again, with no third voter to break the tie. The simulation then showed it in 12 of 400 runs; its
liveness check had not, because every node runs again by then. Retries now use the plain name order, and of two pre-vote
requests that cross, only one is granted.

## Detecting lost entries

Raft never lowers a follower's acknowledged index, so a member that lost entries cannot catch up
under its ID. Comparing that index once, in the poll, misses an acknowledgement that is still in
flight. Instead every heartbeat carries the index and term of the recipient's last acknowledged
entry, and a member that lacks it retires its ID. If the leader has changed meanwhile, nobody
remembers the acknowledgement, and the member catches up under its old ID behind the vote floor.

A retired member keeps its old log until a snapshot replaces it in one transaction, so that an
override can still use it.

## One override for three cases

A peer that stays missing, a lost majority and a restore from backup all start a new *generation*
with one voter, which the others join as they would after losing a disk. Merely waiving the poll
would have covered only the first case.

- Peers leave the old generation before the new one starts. Otherwise the old group could still
  grant a lease after the wait of one TTL has begun.
- Routers ignore lower log indexes, so a generation's first index is the wall clock in microseconds.
  Adding a constant to the backup's index repeats indexes when one backup is restored twice.
- The first version waited forever for a peer that died during the override. It now gives up
  after 6 s and tells the operator to run the command again.

A wrong guess: the vote floor first took the best log of *any* peer. The simulation found a run in
which a learner held the longest log. No candidate could reach that floor, and the group stayed
without a leader with every node running. The floor now counts only members that can campaign.

## Elections

Time from the leader's crash until a new leader has committed an entry. Five members, an election
timeout of 1.5 s, round trips of 80-250 ms, 4,000 simulated runs each.

| Follower timer | Median | p99 | Maximum |
| --- | --- | --- | --- |
| The library's: random between one and two timeouts | 2.27 s | 4.95 s | 8.25 s |
| One timeout, then candidates in name order, 375 ms apart (chosen) | 2.12 s | 2.38 s | 2.47 s |

The gap is one pre-vote and one vote request at 250 ms, so the second candidate hears the first
before it starts. The ordered timer also uses no random numbers, which lets simulations run in
parallel. Its first version reset the timer when a granted vote was *sent*. A tick between granting
and sending started a rival campaign, and one failover in 300 took 6.2 s. A later repetition of
the second row, with different renewal traffic, had the same median and p99 but a maximum of 4.21 s.

During an early release, routers queue requests until the leader acts. Followers then suspect it
after two missed heartbeats. Pre-vote still protects a leader that a majority hears.

## Connections

After a silent partition, TCP's retransmission backoff can stall a connection for about as long as
the partition lasted. Both ends send a keepalive every 300 ms, drop a connection after 2.25 s of
silence, and give a handshake the same 2.25 s.
