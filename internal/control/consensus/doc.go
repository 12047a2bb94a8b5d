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
package consensus
