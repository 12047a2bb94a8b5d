package state

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// FindLatestResumption returns the last rollout that a recovery has resumed in place of rollout id.
// Without one it returns that rollout itself, or nil.
func (s *State) FindLatestResumption(id uint64) *controlv1.Rollout {
	rollout := s.FindRollout(id)
	originalID := cmp.Or(rollout.GetOriginalId(), id)
	for _, later := range slices.Backward(s.ListRollouts()) {
		if originalID != 0 && later.GetOriginalId() == originalID {
			return later
		}
	}
	return rollout
}

// linkResumedRollout makes resumed the continuation of recorded. surviving is this state's unfinished rollout, or nil.
func (t transition) linkResumedRollout(resumed, recorded, surviving *controlv1.Rollout) {
	if t.GetClusterVersion() < core.ClusterVersion5 {
		return
	}
	resumed.OriginalId = getOriginalID(recorded)
	if getOriginalID(surviving) == resumed.GetOriginalId() {
		surviving.Reason = cmp.Or(surviving.GetReason(), controlapi.ResumedReason)
	}
}

func getOriginalID(rollout *controlv1.Rollout) uint64 {
	return cmp.Or(rollout.GetOriginalId(), rollout.GetId())
}

// stageRollbackAgain continues a rollback that was staging at the loss.
func (t transition) stageRollbackAgain(interrupted *controlv1.Rollout) error {
	rollback, err := t.stageVersion(interrupted.GetKind(), interrupted.GetVersion(), proto.CloneOf(interrupted.GetOptions()))
	if rollback != nil && rollback == t.GetStagingRollout() && t.GetClusterVersion() >= core.ClusterVersion5 {
		rollback.OriginalId, rollback.Paused = getOriginalID(interrupted), interrupted.GetPaused()
	}
	return err
}

// IsOnDiscardedBranch reports whether recorded, which nodes got from a committed entry, proves that
// surviving, this state's own serving state, comes from entries that another leader has overwritten.
func (s *State) IsOnDiscardedBranch(surviving, recorded *controlv1.ServingState) bool {
	lineage, position := s.desired.GetLineage(), recorded.GetPosition()
	isInLineage := func(position *controlv1.HistoryPosition) bool {
		branch := controlapi.FindBranch(lineage, position.GetLogIndex())
		return branch == nil || position.GetLeaderId() == 0 || branch.GetLeaderId() == position.GetLeaderId()
	}
	return position.GetGroupId() == lineage.GetGroupId() && position.GetRecoveryIndex() == lineage.GetRecoveryIndex() &&
		isInLineage(surviving.GetPosition()) && !isInLineage(position)
}

// abortUnservedRollouts corrects the history of the commits that only such a discarded branch has.
func (t transition) abortUnservedRollouts(serving *controlv1.ServingState) {
	if t.GetClusterVersion() < core.ClusterVersion5 {
		return
	}
	epoch := serving.GetPosition().GetEpoch()
	for _, rollout := range t.ListRollouts() {
		if epoch > 0 && (rollout.GetEpoch() > epoch || rollout.GetEpoch() == epoch && rollout.GetVersion() != serving.GetCurrent().GetName()) {
			rollout.State, rollout.Reason, rollout.Ended = controlv1.RolloutState_ROLLOUT_STATE_ABORTED, recoveryAbortReason, t.action
			rollout.Epoch, rollout.Committed, rollout.Waves, rollout.WaveCount, rollout.Shares, rollout.BakeStarted = 0, nil, nil, 0, nil, nil
		}
	}
}
