package state

import (
	"cmp"
	"slices"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// maxBranchCount bounds the size of a desired state. A node that missed more
// branches can compare only its group, its log index and its epoch.
const maxBranchCount = 32

// extendLineage attributes this entry's change of the desired state to its proposer. It must run
// before the state's log index changes. A branch begins right after the previous change, because
// a lost log may have had changes at the indexes in between.
func (t transition) extendLineage() {
	lineage := t.desired.GetLineage()
	if t.GetClusterVersion() < core.ClusterVersion4 || t.leaderID == 0 || controlapi.FindBranch(lineage, t.index).GetLeaderId() == t.leaderID {
		return
	}
	branch := &controlv1.Branch{LeaderId: t.leaderID, FirstIndex: min(t.desired.GetLogIndex()+1, t.index)}
	if t.GetClusterVersion() >= core.ClusterVersion5 {
		branch.StartTimeMicros = t.action.GetTime().AsTime().UnixMicro()
	}
	t.desired.Lineage = &controlv1.Lineage{
		GroupId:       cmp.Or(lineage.GetGroupId(), t.leaderID),
		RecoveryIndex: lineage.GetRecoveryIndex(),
		Branches:      appendBounded(slices.Clone(lineage.GetBranches()), branch, maxBranchCount),
	}
}

// restartLineage makes the state continue every history that precedes the recovery. A group that was founded again takes back the fleet's ID.
func (t transition) restartLineage(finish *controlv1.FinishRecovery) {
	if t.GetClusterVersion() < core.ClusterVersion4 {
		return
	}
	groupID := t.desired.GetLineage().GetGroupId()
	if t.GetClusterVersion() >= core.ClusterVersion5 {
		groupID = cmp.Or(finish.GetServing().GetPosition().GetGroupId(), groupID)
	}
	t.desired.Lineage = &controlv1.Lineage{GroupId: groupID, RecoveryIndex: finish.GetRecoveryIndex()}
	t.stampDesiredState()
}
