package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/gulmora/gulmora/internal/gen/consensusv1"
)

// rejoin durably retires this member's Raft ID and waits, under a new one, for the leader to add it as a learner.
func (r *Replica) rejoin(cause string) error {
	return r.joinGeneration(r.identity.Generation, r.identity.Requester, cause)
}

// joinGeneration is rejoin for any generation.
func (r *Replica) joinGeneration(generation uint64, requester Requester, cause string) error {
	if generation != r.identity.Generation {
		clear(r.reports)
		r.conflict = generationConflict{}
		if r.options.OnGenerationChange != nil {
			r.options.OnGenerationChange()
		}
	}
	if identity := (Identity{Generation: generation, Requester: requester}); identity != r.identity {
		if err := r.saveUpdate(Update{Identity: identity}); err != nil {
			return err
		}
		r.identity = identity
	}
	r.raftID = r.generateRaftID()
	r.log, r.membership, r.floor, r.override = raft.NewMemoryStorage(), nil, voteFloor{}, nil
	r.options.Logger.Warn("joining the control group under a new Raft ID", "cause", cause, "raft_id", r.raftID, "generation", generation)
	if err := r.startRaft(0); err != nil {
		return err
	}
	r.publishLeadership()
	return nil
}

// generateRaftID returns an ID in [2^52, 2^53): above those of Bootstrap, below
// those that Raft reserves, and exact as a JSON number.
func (r *Replica) generateRaftID() uint64 {
	return 1<<52 | r.options.GenerateRandom()>>12
}

func (r *Replica) isJoining() bool { return r.identity.RaftID == 0 }

func (r *Replica) isVoting() bool {
	return r.raft != nil && isVoter(r.membership, r.raftID)
}

// rejoinIfRemoved rejoins if membership, which is committed and not older than
// this member's own, lacks its Raft ID.
func (r *Replica) rejoinIfRemoved(membership *consensusv1.Membership) error {
	if r.isJoining() || findMemberByID(membership, r.raftID) != nil {
		return nil
	}
	return r.rejoin(fmt.Sprintf("Raft ID %d is not in the membership at index %d", r.raftID, membership.GetIndex()))
}

// stampHeartbeat sets a heartbeat's Index and LogTerm, which Raft leaves unused,
// to the last entry that the recipient acknowledged.
func (r *Replica) stampHeartbeat(heartbeat *raftpb.Message) {
	// Raft caps Commit at the acknowledged index. It is the only record of that
	// index if this member stepped down after it queued the heartbeat.
	index := heartbeat.GetCommit()
	r.raft.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if raftID == heartbeat.GetTo() {
			index = max(index, progress.Match)
		}
	})
	heartbeat.Index = &index
	if term, err := r.log.Term(index); err == nil {
		heartbeat.LogTerm = &term
	} else {
		// The entry is compacted, so the recipient cannot verify what it would commit.
		heartbeat.Commit = nil
	}
}

// hasLostEntries reports whether a message from the current leader proves that
// this member acknowledged an entry that its log lacks. Raft never lowers a
// follower's acknowledged index, so such a member cannot catch up under its ID.
func (r *Replica) hasLostEntries(message *raftpb.Message) bool {
	if message.GetType() != raftpb.MsgHeartbeat || message.GetIndex() <= r.applied.Index {
		return false
	}
	term, err := r.log.Term(message.GetIndex())
	return err != nil || (message.GetLogTerm() != 0 && term != message.GetLogTerm())
}
