package consensus

import (
	"cmp"
	"fmt"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/consensusv1"
)

// Phase is a member's stage of recovery.
type Phase string

// A member with a Raft ID on disk goes from polling to voting. Any other member
// goes through joining and learning, or through overriding.
const (
	PhasePolling    Phase = "polling"
	PhaseJoining    Phase = "joining"
	PhaseLearning   Phase = "learning"
	PhaseVoting     Phase = "voting"
	PhaseOverriding Phase = "overriding"
)

// diagnosisAdvice is all that one member can advise: it cannot tell a lost node from one that only it does not reach.
const diagnosisAdvice = "`gulmora quorum status` has the next step"

const lostWriteCause = "a meta page of " + databaseFileName + " is corrupt, so its last write may be lost"

// LogPosition identifies a log entry across generations.
type LogPosition struct {
	Generation uint64 `json:"generation"`
	Position
}

// Compare orders the last positions of two logs.
func (p LogPosition) Compare(other LogPosition) int {
	return cmp.Or(cmp.Compare(p.Generation, other.Generation), p.Position.Compare(other.Position))
}

func encodeLogPosition(position LogPosition) *consensusv1.LogPosition {
	return &consensusv1.LogPosition{Generation: position.Generation, Term: position.Term, Index: position.Index}
}

func decodeLogPosition(position *consensusv1.LogPosition) LogPosition {
	return LogPosition{Generation: position.GetGeneration(), Position: Position{Term: position.GetTerm(), Index: position.GetIndex()}}
}

// Member is one node of the Raft configuration.
type Member struct {
	Name    core.NodeName `json:"name"`
	RaftID  uint64        `json:"raft_id"`
	IsVoter bool          `json:"is_voter"`
}

// Status is one member's view of itself and the group.
type Status struct {
	Leadership
	Phase Phase `json:"phase"`
	// Reason says why the member is not ready. It is empty once the member votes,
	// has caught up and knows a leader.
	Reason       string      `json:"reason,omitempty"`
	Generation   uint64      `json:"generation"`
	RaftID       uint64      `json:"raft_id"`
	AppliedIndex uint64      `json:"applied_index"`
	LastPosition LogPosition `json:"last_position"`
	Members      []Member    `json:"members"`
	// otherControls is never modified.
	otherControls []core.Member
}

// GetStatus returns the status as of the last Flush.
func (r *Replica) GetStatus() Status {
	phase := r.getPhase()
	return Status{
		Leadership:   r.leadership,
		Phase:        phase,
		Reason:       r.explainPhase(phase),
		Generation:   r.identity.Generation,
		RaftID:       r.raftID,
		AppliedIndex: r.applied.Index,
		LastPosition: r.getUsablePosition(),
		Members:      decodeMembers(r.membership.GetMembers()),

		otherControls: r.otherControls,
	}
}

func decodeMembers(encoded []*consensusv1.Member) []Member {
	members := make([]Member, len(encoded))
	for index, member := range encoded {
		members[index] = Member{Name: core.NodeName(member.GetName()), RaftID: member.GetRaftId(), IsVoter: member.GetIsVoter()}
	}
	return members
}

func (r *Replica) getPhase() Phase {
	switch {
	case r.raft == nil:
		return PhasePolling
	case r.override != nil:
		return PhaseOverriding
	case r.isJoining():
		return PhaseJoining
	case r.isVoting():
		return PhaseVoting
	default:
		return PhaseLearning
	}
}

func (r *Replica) explainPhase(phase Phase) string {
	switch {
	case phase == PhaseOverriding:
		return fmt.Sprintf("the override waits for %v to leave the previous generation", r.override.controls)
	case r.leadership.Leader == "" && r.findBinaryRefusal() != nil:
		return r.findBinaryRefusal().Error()
	case r.hasConflict():
		return fmt.Sprintf("%s leads the group that an override on %s replaces, and has later changes: the routers decide between them, so start one that reaches %[1]s",
			r.conflict.leader, r.identity.Requester.Control)
	case r.leadership.Leader == "" && len(r.listForeignControls()) > 0:
		return fmt.Sprintf("this node and %v have the logs of different fleets: stop the nodes whose data directories were used in another fleet, and move their %s away",
			r.listForeignControls(), databaseFileName)
	case phase == PhaseJoining && r.isLastWriteLost && len(r.mergeControls(nil)) == 0:
		return lostWriteCause + ": run `gulmora quorum override`, which recovers keys, revocations and epochs from the other nodes"
	case r.leadership.Leader == "" && r.readClock().Sub(r.leaderSeenAt) < r.options.Config.getOverrideDelay():
		return fmt.Sprintf("%s, and waiting for a leader", phase)
	case phase == PhasePolling:
		return fmt.Sprintf("the start-up poll needs a voting majority or every other control node, and %v did not answer: %s", r.listMissingControls(), diagnosisAdvice)
	case phase == PhaseJoining && (r.findControlWithLeader() != "" || len(r.reports) == 0):
		return "waiting for a leader to add this node: it must be reachable, and registered by `gulmora node add`"
	case r.leadership.Leader == "":
		return fmt.Sprintf("no majority can elect a leader, and %v did not answer: %s", r.listMissingControls(), diagnosisAdvice)
	case phase == PhaseLearning || !r.hasReachedFloor():
		return fmt.Sprintf("catching up with leader %s from index %d", r.leadership.Leader, r.lastPosition.Index)
	default:
		return ""
	}
}
