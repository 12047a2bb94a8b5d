// Package consensus replicates the control state with Raft, and keeps it safe
// when a member's disk is erased or silently replaced by an older copy.
//
// [Replica] is the protocol. It starts no goroutine and reaches the disk, the
// network and the clock only through [ReplicaOptions], so a simulation can run
// it deterministically. Its caller must, from one goroutine:
//
//  1. call [Replica.Tick] every [TickInterval], and [Replica.Step] for each message;
//  2. call [Replica.Flush] after each batch of those calls;
//  3. discard the Replica after any of them returns an error.
//
// [Group] is that caller in production, with bbolt and mutual TLS.
//
// A generation is one Raft group's lifetime. [Bootstrap] creates the first, and
// each [Replica.Override] starts another. docs/recovery.md describes the
// procedures, and journal/control-recovery.md argues their safety.
//
// # Start-up
//
// A disk that was restored from a snapshot looks like a restart, so every start takes these steps:
//
//  1. The member ignores Raft messages for 1.125 election timeouts, until no earlier vote of its own can be counted.
//  2. It polls the others, until a majority of the voters with the leader answers, or every registered node does. From
//     2.4 s after its start, a member with a verified disk needs only enough answers for a majority with itself.
//  3. It persists the highest reported term. It then votes only in later terms, and for logs as new as the best
//     reported one.
//  4. If the leader names an acknowledged entry that it lacks, it retires its Raft ID, and rejoins as a learner.
//
// A disk is verified if it holds the write that the marker in /dev/shm/gulmora-markers-UID names. The marker outlives a
// process, matches no restored disk, and is erased by a reboot.
//
// # Overrides
//
// Every member that the future leader reaches durably leaves the old generation. The one with the newest log applies
// all of it and becomes the only voter, and the others join it. An override is refused while a reachable member knows a
// leader with an intact history, a reachable router gets leases, or a running member that the future leader cannot
// reach could form a majority with the stopped ones. A member first asks the nodes, for up to 2 s, whether the
// requester is revoked. Members and routers that know of that revocation ignore the new generation.
//
// If the stopped members form a majority again and have a command that the new generation lacks, its recovery pauses.
// It is discarded once a router confirms their history.
//
// # Assumptions
//
//   - A disk is replaced only while its process is stopped, and never by a copy from when its node was the only member.
//   - A member that has moved to another machine does not return to its old disk without a reboot of the old machine.
//   - A generation is numbered from the wall clock, and above every log index that a running router or worker reports.
//     If none knows the previous override, the clock is not earlier than that override's.
//   - A fleet commits less than one epoch a second on average.
package consensus
