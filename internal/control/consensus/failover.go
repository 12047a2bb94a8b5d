package consensus

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// hastenElection shortens the timeout of a follower whose leader is silent. The first candidate requests
// pre-votes after one missed heartbeat, so that their round trip overlaps the wait for the second. That
// changes nothing under a live leader: the candidate remains a follower, and the others do not answer.
func (r *Replica) hastenElection() {
	switch heartbeatTickCount := countTicks(r.options.Config.HeartbeatInterval); {
	case r.leadership.Leader == "":
	case r.election.silentTickCount > urgentHeartbeatCount*heartbeatTickCount:
		r.election.silentTickCount = max(r.election.silentTickCount, countTicks(r.options.Config.ElectionTimeout))
	case r.election.silentTickCount == heartbeatTickCount+1 && r.isVoting() && r.hasReachedFloor() && r.getCampaignSlot() == 0:
		r.requestPreVotes()
	}
}

func (r *Replica) requestPreVotes() {
	for _, member := range r.membership.GetMembers() {
		if raftID := member.GetRaftId(); member.GetIsVoter() && raftID != r.raftID && raftID != r.election.lastLeaderID {
			r.sendRaftMessage(&raftpb.Message{
				Type: raftpb.MsgPreVote.Enum(), From: new(r.raftID), To: &raftID,
				Term: new(r.raft.BasicStatus().GetTerm() + 1), LogTerm: new(r.lastPosition.Term), Index: new(r.lastPosition.Index),
			})
		}
	}
}

func (r *Replica) observePreVote(request *raftpb.Message) {
	switch status := r.raft.BasicStatus(); {
	case status.Lead != raft.None:
		r.election.deferredPreVote = request // Raft ignores it while it has a leader.
	case request.GetTerm() > status.GetTerm() && getCandidatePosition(request).Compare(r.lastPosition.Position) >= 0:
		r.recordPledge()
	}
}

// recordPledge makes a member that supports a candidate ignore the old leader for one
// campaign slot. A slow leader could otherwise return between the pre-vote and the vote, lose its term to a
// candidate that can no longer win, and leave the group without a leader for a whole election timeout.
func (r *Replica) recordPledge() {
	r.election.pledgeTickCount = r.options.Config.countCampaignSlotTicks()
	r.election.pledgeTerm = r.raft.BasicStatus().GetTerm()
}

func (r *Replica) isPledgedAgainst(message *raftpb.Message) bool {
	return r.election.pledgeTickCount > 0 && isFromLeader(message) && message.GetTerm() == r.election.pledgeTerm
}

// proposeFailoverEntry must run as soon as this member has won an election.
func (r *Replica) proposeFailoverEntry() error {
	if !r.options.Application.IsFailoverUrgent() {
		return nil
	}
	data, err := r.options.Application.EncodeFailoverEntry()
	if err == nil {
		err = r.raft.Propose(data)
	}
	if err != nil {
		return fmt.Errorf("propose the failover entry: %w", err)
	}
	return nil
}

// attachFailoverEntry adds the failover entry to the appends that start a term.
// Raft builds those when it wins, and sends no further entry to a follower until
// it has answered, which would cost one more round trip.
func attachFailoverEntry(ready raft.Ready) {
	if len(ready.Entries) < 2 {
		return
	}
	termStart, next := ready.Entries[0], ready.Entries[1]
	if len(termStart.GetData()) > 0 {
		return
	}
	for _, message := range ready.Messages {
		lastIndex := message.GetIndex() + uint64(len(message.GetEntries()))
		if message.GetType() == raftpb.MsgApp && message.GetTerm() == next.GetTerm() && lastIndex == termStart.GetIndex() {
			message.Entries = append(slices.Clip(message.Entries), next)
		}
	}
}
