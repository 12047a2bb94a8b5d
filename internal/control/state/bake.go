package state

import (
	"fmt"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// GetBakingRollout returns the unfinished rollout if it has a bake, even one that
// has passed. It returns nil while a rollback is staging.
func (s *State) GetBakingRollout() *controlv1.Rollout {
	if rollout := s.GetUnfinishedRollout(); s.hasBake(rollout) && !IsRollback(s.GetStagingRollout()) {
		return rollout
	}
	return nil
}

// IsBakePending reports whether the baking rollout waits for a verdict.
func (s *State) IsBakePending() bool { return s.awaitsVerdict(s.GetBakingRollout()) }

// hasBake is false for the first epoch, which has no version to be compared with.
func (s *State) hasBake(rollout *controlv1.Rollout) bool {
	options := rollout.GetOptions()
	return options.GetBake().AsDuration() > 0 && !options.GetUrgent() && !IsRollback(rollout) &&
		s.desired.GetPrevious() != nil && s.GetClusterVersion() >= core.ClusterVersion3
}

func (s *State) awaitsVerdict(rollout *controlv1.Rollout) bool {
	return s.hasBake(rollout) && rollout.GetBakePassed() == nil
}

func (t transition) requireCanary(require *controlv1.RequireCanary) error {
	if err := t.RequireClusterVersion(core.ClusterVersion5, "a required canary"); err != nil {
		return err
	}
	rollout := t.GetStagingRollout()
	if rollout == nil || rollout.GetId() != require.GetRolloutId() {
		return fmt.Errorf("rollout %d is not staging", require.GetRolloutId())
	}
	rollout.RequiresCanary = true
	return nil
}

func (t transition) startBake(rollout *controlv1.Rollout) {
	if rollout.GetRepeatsBake() && !controlapi.AreCohortsSplit(t.desired) {
		rollout.BakeStarted, rollout.BakePassed, rollout.RepeatsBake = nil, nil, false
	}
	if t.hasBake(rollout) && rollout.GetBakeStarted() == nil {
		rollout.BakeStarted = t.action
	}
}

// endBake leaves a failed rollout waiting for a verdict, so that it does not continue if its rollback is aborted.
func (t transition) endBake(verdict *controlv1.EndBake) (rollback *controlv1.Rollout, _ error) {
	rollout := t.GetBakingRollout()
	if rollout == nil || rollout.GetId() != verdict.GetRolloutId() {
		return nil, fmt.Errorf("rollout %d is not baking", verdict.GetRolloutId())
	}
	if err := checkNotPaused(rollout); err != nil && verdict.GetPassed() {
		return nil, err
	}
	rollout.BakeEvidence = verdict.GetEvidence()
	if verdict.GetPassed() {
		rollout.BakePassed, rollout.Reason = t.action, ""
		rollout.RepeatsBake = verdict.GetInconclusive() && controlapi.AreCohortsSplit(t.desired)
		t.finishRollout(rollout)
		t.stampDesiredState()
		return nil, nil
	}
	rollout.BakePassed, rollout.BakeWaived, rollout.Reason = nil, false, truncateText(verdict.GetReason())
	// A slow version inflates the open streams, and no operator is present to end a stall.
	options := &controlv1.RolloutOptions{AcceptShedding: true}
	if t.GetClusterVersion() >= core.ClusterVersion5 {
		t.clearPause(t.GetQueuedRollout()) // A queued rollout of the previous version becomes the rollback.
	}
	return t.stageVersion(controlv1.RolloutKind_ROLLOUT_KIND_ROLLBACK, t.desired.GetPrevious().GetName(), options)
}
