package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gulmora/gulmora/internal/core"
)

// processReady carries out one batch of Raft's requested effects.
func (r *Replica) processReady() error {
	ready := r.raft.Ready()
	attachFailoverEntry(ready)
	// A leader may replicate while it writes its own disk: its term is already
	// durable, and it counts its own copy only after Advance.
	for _, message := range ready.Messages {
		if isFromLeader(message) {
			r.sendRaftMessage(message)
		}
	}
	if ready.HardState != nil {
		if err := r.log.SetHardState(ready.HardState); err != nil {
			return err
		}
	}
	committed := ready.CommittedEntries
	if r.canApplyBeforeWrite() {
		if err := r.applyEntries(committed); err != nil {
			return err
		}
		committed = nil
	}
	if err := r.persistReady(ready); err != nil {
		return err
	}
	for _, message := range ready.Messages {
		if !isFromLeader(message) {
			r.sendRaftMessage(message)
		}
	}
	if err := r.applyEntries(committed); err != nil {
		return err
	}
	r.raft.Advance(ready)
	return r.rejoinIfRemoved(r.membership)
}

// canApplyBeforeWrite reports whether this member leads and has every committed
// entry on disk. Its responses then need not wait for the write of later entries.
func (r *Replica) canApplyBeforeWrite() bool {
	return r.isLeading() && r.getHardState().GetCommit() <= r.lastPosition.Index
}

func isFromLeader(message *raftpb.Message) bool {
	messageType := message.GetType()
	return messageType == raftpb.MsgApp || messageType == raftpb.MsgHeartbeat || messageType == raftpb.MsgSnap
}

func (r *Replica) sendRaftMessage(message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgVote:
		r.startVoteLifetime(message.GetTerm())
	case raftpb.MsgHeartbeat:
		r.stampHeartbeat(message)
	case raftpb.MsgSnap:
		// If the snapshot is lost, the follower rejects the next append and gets another.
		r.raft.ReportSnapshot(message.GetTo(), raft.SnapshotFinish)
	}
	recipient := findMemberByID(r.membership, message.GetTo())
	if recipient == nil {
		recipient = findMemberByID(r.findNewestMembership(), message.GetTo())
	}
	if recipient != nil {
		r.sendMessage(core.NodeName(recipient.GetName()), Message{Raft: message})
	}
}

func (r *Replica) persistReady(ready raft.Ready) error {
	update := Update{Identity: r.identity, HardState: r.getHardState(), Entries: ready.Entries}
	if !raft.IsEmptySnap(ready.Snapshot) {
		update.Identity.RaftID, update.Snapshot, update.DiscardsLog = r.raftID, ready.Snapshot, true
	} else if r.isJoining() || !ready.MustSync {
		// A joining member's Raft ID ends with its process, so it has no promise to
		// keep. A new commit index alone is written with the next update.
		return nil
	}
	if err := r.saveUpdate(update); err != nil {
		return err
	}
	r.identity = update.Identity
	if update.Snapshot != nil {
		if err := r.installSnapshot(update.Snapshot); err != nil {
			return err
		}
	}
	return r.appendEntries(ready.Entries)
}

// appendEntries adds durable entries to r.log and records their append time.
func (r *Replica) appendEntries(entries []*raftpb.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	now := r.readClock()
	r.appendTimes = r.appendTimes[:entries[0].GetIndex()-r.applied.Index-1]
	for range entries {
		r.appendTimes = append(r.appendTimes, now)
	}
	r.lastPosition.Position = getEntryPosition(entries[len(entries)-1])
	return r.log.Append(entries)
}

func (r *Replica) applyEntries(entries []*raftpb.Entry) error {
	for _, entry := range entries {
		if err := r.applyEntry(entry); err != nil {
			return fmt.Errorf("apply entry %d: %w", entry.GetIndex(), err)
		}
	}
	if len(entries) > 0 && r.applied.Index-r.snapshotIndex >= r.options.Config.SnapshotEntryCount {
		return r.takeSnapshot()
	}
	return nil
}

func (r *Replica) applyEntry(entry *raftpb.Entry) error {
	appendedAt := r.appendTimes[0]
	r.applied, r.appendTimes = getEntryPosition(entry), r.appendTimes[1:]
	if entry.GetType() == raftpb.EntryConfChange {
		return r.applyMembershipChange(entry)
	}
	if !isProposal(entry) {
		return nil
	}
	return r.options.Application.Apply(Entry{Position: r.applied, Data: entry.GetData(), AppendedAt: appendedAt})
}

// isProposal distinguishes the application's entries from membership changes
// and from the empty entry that starts each term.
func isProposal(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryNormal && len(entry.GetData()) > 0
}

func getEntryPosition(entry *raftpb.Entry) Position {
	return Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
}
