package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/consensusv1"
)

// reconcileMembership proposes the next single change that moves the Raft
// configuration toward the registry, with every node under its current Raft ID.
func (r *Replica) reconcileMembership() error {
	if !r.isLeading() || r.membershipChangeIndex > r.applied.Index {
		return nil
	}
	for _, member := range r.membership.GetMembers() {
		report := r.reports[core.NodeName(member.GetName())]
		if report.GetIsJoining() && report.GetRaftId() != member.GetRaftId() {
			return r.proposeMembershipChange(raftpb.ConfChangeRemoveNode, member)
		}
		if !member.GetIsVoter() && report.GetRaftId() == member.GetRaftId() && r.hasCaughtUp(member) {
			return r.proposeMembershipChange(raftpb.ConfChangeAddNode, member)
		}
	}
	registered := r.options.Application.ListControlMembers()
	for _, node := range registered {
		if report := r.reports[node.Name]; report.GetIsJoining() && !hasMemberNamed(r.membership, node.Name) {
			return r.proposeMembershipChange(raftpb.ConfChangeAddLearnerNode, buildMember(node, report.GetRaftId(), false))
		}
	}
	return r.removeUnregisteredMember(registered)
}

func (r *Replica) removeUnregisteredMember(registered []core.Member) error {
	for _, member := range r.membership.GetMembers() {
		if isRegistered(registered, member) || !r.hasQuorumWithout(member) {
			continue
		}
		if member.GetRaftId() != r.raftID {
			return r.proposeMembershipChange(raftpb.ConfChangeRemoveNode, member)
		}
		if r.raft.BasicStatus().LeadTransferee == raft.None {
			r.TransferLeadership()
		}
	}
	return nil
}

// hasCaughtUp reports whether learner holds the current configuration and
// receives new entries as they are appended.
func (r *Replica) hasCaughtUp(learner *consensusv1.Member) bool {
	progress := r.raft.Status().Progress[learner.GetRaftId()]
	return progress.State == tracker.StateReplicate && progress.Match >= r.membership.GetIndex()
}

// hasQuorumWithout reports whether a majority of the voters other than removed responds.
func (r *Replica) hasQuorumWithout(removed *consensusv1.Member) bool {
	voterCount, votingCount := 0, 0
	for _, member := range r.membership.GetMembers() {
		if member == removed || !member.GetIsVoter() {
			continue
		}
		voterCount++
		if member.GetRaftId() == r.raftID || r.isReportedVoting(member) {
			votingCount++
		}
	}
	return votingCount > voterCount/2
}

func (r *Replica) proposeMembershipChange(changeType raftpb.ConfChangeType, member *consensusv1.Member) error {
	changeContext, err := proto.Marshal(&consensusv1.MembershipChange{FormatVersion: formatVersion, Member: member})
	if err != nil {
		return fmt.Errorf("encode membership change of %s: %w", member.GetName(), err)
	}
	err = r.raft.ProposeConfChange(&raftpb.ConfChange{Type: &changeType, NodeId: new(member.GetRaftId()), Context: changeContext})
	if errors.Is(err, raft.ErrProposalDropped) {
		return nil // Leadership is being transferred; a later tick or leader retries.
	}
	r.proposedIndex++
	r.membershipChangeIndex = r.proposedIndex
	return err
}

// applyMembershipChange applies a configuration entry and takes a snapshot: Raft
// reads its configuration from the snapshot at start-up, and a new learner
// accepts only a snapshot that lists it.
func (r *Replica) applyMembershipChange(entry *raftpb.Entry) error {
	var confChange raftpb.ConfChange
	if err := proto.Unmarshal(entry.GetData(), &confChange); err != nil {
		return fmt.Errorf("decode configuration change: %w", err)
	}
	var change consensusv1.MembershipChange
	if err := decodeVersioned(confChange.GetContext(), &change); err != nil {
		return fmt.Errorf("decode membership change: %w", err)
	}
	changed := change.GetMember()
	members := slices.DeleteFunc(slices.Clone(r.membership.GetMembers()), func(member *consensusv1.Member) bool {
		return member.GetRaftId() == changed.GetRaftId()
	})
	if confChange.GetType() != raftpb.ConfChangeRemoveNode {
		changed.IsVoter = confChange.GetType() == raftpb.ConfChangeAddNode
		members = append(members, changed)
	}
	r.setMembership(buildMembership(entry.GetIndex(), members))
	if r.raft != nil {
		r.raft.ApplyConfChange(&confChange)
	}
	r.options.Logger.Info("control membership changed", "change", confChange.GetType().String(), "member", changed.GetName(), "raft_id", changed.GetRaftId())
	return r.takeSnapshot()
}

func buildMember(node core.Member, raftID uint64, isVoter bool) *consensusv1.Member {
	return &consensusv1.Member{Name: string(node.Name), Site: string(node.Site), Address: node.Address, RaftId: raftID, IsVoter: isVoter}
}

// buildMembership takes ownership of members. The result is never modified, so
// reports may share it.
func buildMembership(index uint64, members []*consensusv1.Member) *consensusv1.Membership {
	slices.SortFunc(members, func(a, b *consensusv1.Member) int { return cmp.Compare(a.GetName(), b.GetName()) })
	return &consensusv1.Membership{Index: index, Members: members}
}

func buildConfState(membership *consensusv1.Membership) *raftpb.ConfState {
	confState := &raftpb.ConfState{AutoLeave: new(false)}
	for _, member := range membership.GetMembers() {
		if member.GetIsVoter() {
			confState.Voters = append(confState.Voters, member.GetRaftId())
		} else {
			confState.Learners = append(confState.Learners, member.GetRaftId())
		}
	}
	return confState
}

func findMemberByID(membership *consensusv1.Membership, raftID uint64) *consensusv1.Member {
	for _, member := range membership.GetMembers() {
		if member.GetRaftId() == raftID {
			return member
		}
	}
	return nil
}

func isVoter(membership *consensusv1.Membership, raftID uint64) bool {
	return findMemberByID(membership, raftID).GetIsVoter()
}

func listVoters(membership *consensusv1.Membership) (voters []core.NodeName) {
	for _, member := range membership.GetMembers() {
		if member.GetIsVoter() {
			voters = append(voters, core.NodeName(member.GetName()))
		}
	}
	return voters
}

func hasMemberNamed(membership *consensusv1.Membership, name core.NodeName) bool {
	return slices.ContainsFunc(membership.GetMembers(), func(member *consensusv1.Member) bool { return member.GetName() == string(name) })
}

func isRegistered(registered []core.Member, member *consensusv1.Member) bool {
	return slices.ContainsFunc(registered, func(node core.Member) bool { return string(node.Name) == member.GetName() })
}
