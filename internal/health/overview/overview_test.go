package overview

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/control/consensus"
)

func TestOverrideIsAdvisedOnlyIfTheRunningMembersCannotVote(t *testing.T) {
	var missing, voting, joining consensus.NodeStatus
	missing.Phase, voting.Phase, joining.Phase = consensus.PhaseUnreachable, consensus.PhaseVoting, consensus.PhaseJoining
	following := voting
	following.Leader = "other"
	for name, test := range map[string]struct {
		members      []consensus.NodeStatus
		expectedCode string
	}{
		"a majority rebooted":      {[]consensus.NodeStatus{missing, joining, joining}, "quorum_lost"},
		"only a minority can vote": {[]consensus.NodeStatus{missing, voting, joining}, "quorum_lost"},
		"a majority can vote":      {[]consensus.NodeStatus{missing, voting, voting}, "no_leader"},
		"every member answers":     {[]consensus.NodeStatus{joining, joining, joining}, "no_leader"},
		"a member knows a leader":  {[]consensus.NodeStatus{missing, missing, following}, ""},
	} {
		require.Equal(t, test.expectedCode, DiagnoseMembers(test.members).GetCode(), name)
	}
}

func TestRecoveryIsAdvisedIfMostControlNodesHaveNoLog(t *testing.T) {
	var empty, voting, overriding consensus.NodeStatus
	empty.Phase, voting.Phase, overriding.Phase = consensus.PhaseJoining, consensus.PhaseVoting, consensus.PhaseOverriding
	voting.LastPosition.Index, overriding.LastPosition.Index = 7, 7
	empty.Node.Name, voting.Members = "erased", []consensus.Member{{Name: "erased", IsVoter: true}}
	added := empty
	added.Node.Name = "added"
	for name, test := range map[string]struct {
		members        []consensus.NodeStatus
		expectedAdvice string
	}{
		"no log":           {[]consensus.NodeStatus{empty, empty, empty}, "run `gulmora quorum restore FILE`"},
		"one log":          {[]consensus.NodeStatus{empty, voting, empty}, "run `gulmora quorum override`"},
		"half of the logs": {[]consensus.NodeStatus{empty, voting}, "run `gulmora quorum override`"},
		"half are new":     {[]consensus.NodeStatus{added, added, voting, voting}, "Do not override"},
		"two logs":         {[]consensus.NodeStatus{empty, voting, voting}, "Do not override"},
		"an open override": {[]consensus.NodeStatus{empty, overriding, empty}, "Do not override"},
	} {
		problem := DiagnoseMembers(test.members)
		require.Equal(t, "no_leader", problem.GetCode(), name)
		require.Contains(t, problem.GetAdvice(), test.expectedAdvice, name)
	}
}
