package consensus

import (
	"cmp"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/gulmora/gulmora/internal/core/clock"
)

const (
	// campaignMarginTickCount lets the other followers' timeouts end first, since
	// a follower ignores candidates while it believes in a leader.
	campaignMarginTickCount = 2
	// campaignSlotsPerTimeout sets the gap between successive candidates. At the
	// default timeout it is 1.5 round trips of 250 ms: one pre-vote and a vote request.
	campaignSlotsPerTimeout = 4
	// urgentHeartbeatCount replaces the election timeout while a failover is urgent.
	urgentHeartbeatCount = 2
)

// electionTimer replaces Raft's randomized follower timeout. Voters campaign in
// name order, one slot apart, which avoids split votes on slow links and makes a
// Replica deterministic. It counts ticks rather than time, so that a stall of
// this process is not mistaken for the leader's failure.
type electionTimer struct {
	// silentTickCount is the number of ticks since this member last received from a
	// leader, granted a vote or campaigned.
	silentTickCount int
	lastLeaderID    uint64
	// deferredPreVote is the last request since the leader's last message. It is answered if the leader stays silent.
	deferredPreVote *raftpb.Message
	// pledgeTickCount is the number of ticks for which this member still ignores the leader of pledgeTerm.
	pledgeTickCount int
	pledgeTerm      uint64
	// votesExpiry ends the vote lifetime of this member's latest vote requests.
	votesExpiry clock.Deadline
	// votesRequestedTerm is the term of those requests.
	votesRequestedTerm uint64
}

// voteFloor bounds what this member may have promised before it started, and
// its disk may have forgotten. The start-up poll sets it.
type voteFloor struct {
	// term is at least every term in which a forgotten vote elected a leader.
	term uint64
	// position ends a log that has every entry that a forgotten acknowledgement
	// committed, or can still commit.
	position Position
}

func (r *Replica) tickElection() error {
	if r.raft.BasicStatus().RaftState == raft.StateLeader {
		r.election.silentTickCount, r.election.lastLeaderID = 0, r.raftID
		r.raft.Tick()
		return nil
	}
	r.election.silentTickCount++
	r.election.pledgeTickCount = max(r.election.pledgeTickCount-1, 0)
	timeoutTickCount := countTicks(r.options.Config.ElectionTimeout)
	isUrgent, marginTickCount := r.options.Application.IsFailoverUrgent(), campaignMarginTickCount
	if isUrgent {
		marginTickCount = 0
		r.hastenElection()
	}
	overdueTickCount := r.election.silentTickCount - timeoutTickCount
	if overdueTickCount == 0 {
		if err := r.forgetLeader(); err != nil {
			return err
		}
	}
	if overdueTickCount < 0 || !r.isVoting() || !r.hasReachedFloor() ||
		overdueTickCount < marginTickCount+r.getCampaignSlot()*timeoutTickCount/campaignSlotsPerTimeout {
		return nil
	}
	// A restarted voter knows no last leader, so two voters can share a slot. Retries use the plain name order.
	r.election.silentTickCount, r.election.lastLeaderID = 0, 0
	r.recordPledge()
	return r.raft.Campaign()
}

func (r *Replica) forgetLeader() error {
	request := r.election.deferredPreVote
	r.election.deferredPreVote = nil
	if err := r.raft.ForgetLeader(); err != nil || request == nil {
		return err
	}
	return r.stepRaft(request)
}

// getCampaignSlot counts the voters that campaign before this one. The last
// leader comes after all others. Equal logs must give different slots whatever each member has applied, or
// a voter that cannot win could cross and refuse every pre-vote request of one that can.
func (r *Replica) getCampaignSlot() int {
	slot := 0
	for _, member := range r.findNewestMembership().GetMembers() {
		if !member.GetIsVoter() || member.GetRaftId() == r.election.lastLeaderID {
			continue
		}
		if member.GetRaftId() == r.raftID {
			break
		}
		slot++
	}
	return slot
}

func (r *Replica) hasReachedFloor() bool {
	return r.lastPosition.Position.Compare(r.floor.position) >= 0
}

// isElectionMessageAllowed applies the vote floor and the vote lifetime.
func (r *Replica) isElectionMessageAllowed(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgVote:
		return message.GetTerm() > r.floor.term && r.isCandidateAboveFloor(message)
	case raftpb.MsgPreVote:
		return r.isCandidateAboveFloor(message) && !r.hasCampaignPriority(message)
	case raftpb.MsgTimeoutNow:
		return r.hasReachedFloor()
	case raftpb.MsgVoteResp:
		return !r.election.votesExpiry.HasPassed(r.options.Clock.Now())
	default:
		return true
	}
}

func (r *Replica) isCandidateAboveFloor(request *raftpb.Message) bool {
	return getCandidatePosition(request).Compare(r.floor.position) >= 0
}

// hasCampaignPriority reports whether request crossed this member's own pre-vote
// request, and comes from a voter with an older log, or an equal log and a higher
// Raft ID. If both granted the other's request, they would split the vote.
func (r *Replica) hasCampaignPriority(request *raftpb.Message) bool {
	if r.raft.BasicStatus().RaftState != raft.StatePreCandidate || r.election.silentTickCount >= r.options.Config.countCampaignSlotTicks() {
		return false
	}
	return cmp.Or(r.lastPosition.Position.Compare(getCandidatePosition(request)), cmp.Compare(request.GetFrom(), r.raftID)) > 0
}

func getCandidatePosition(request *raftpb.Message) Position {
	return Position{Term: request.GetLogTerm(), Index: request.GetIndex()}
}

// startVoteLifetime must run before the first vote request of a term is sent.
func (r *Replica) startVoteLifetime(term uint64) {
	if term > r.election.votesRequestedTerm {
		r.election.votesExpiry = clock.Deadline{Start: r.options.Clock.Now(), Duration: r.options.Config.getVoteLifetime()}
		r.election.votesRequestedTerm, r.election.silentTickCount = term, 0
	}
}

// TransferLeadership asks the responsive voter with the longest log to take
// over. It returns false if this member does not lead or no such voter exists.
func (r *Replica) TransferLeadership() bool {
	if !r.isLeading() {
		return false
	}
	var successorID, successorIndex uint64
	registered := r.options.Application.ListControlMembers()
	r.raft.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		member := findMemberByID(r.membership, raftID)
		if r.isReportedVoting(member) && isRegistered(registered, member) && progress.Match > successorIndex {
			successorID, successorIndex = raftID, progress.Match
		}
	})
	if successorID != 0 {
		r.raft.TransferLeader(successorID)
	}
	return successorID != 0
}
