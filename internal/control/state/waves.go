package state

import (
	"errors"
	"fmt"
	"slices"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// GetUnfinishedRollout returns the rollout of the committed epoch until it has ended, and otherwise nil.
func (s *State) GetUnfinishedRollout() *controlv1.Rollout {
	if rollout := s.findCommittedRollout(); rollout.GetState() == controlv1.RolloutState_ROLLOUT_STATE_COMMITTED {
		return rollout
	}
	return nil
}

// GetIncomingRollout returns the rollout that the next wave belongs to, or nil.
func (s *State) GetIncomingRollout() *controlv1.Rollout {
	if staging := s.GetStagingRollout(); staging != nil && !controlapi.IsTargetQueued(s.desired) {
		return staging
	}
	return s.GetUnfinishedRollout()
}

// isPreviousQueued reports whether a rollout of the previous version waits for the unfinished one. Reversing
// that one would move clients before a promotion, or more of them than a canary has.
func (s *State) isPreviousQueued() bool {
	staging := s.GetStagingRollout()
	if staging == nil || IsRollback(staging) || staging.GetVersion() != s.desired.GetPrevious().GetName() || !s.hasWorkLeft() {
		return false
	}
	return staging.GetOptions().GetStageOnly() || s.hasBake(staging) || !IsRollback(s.GetUnfinishedRollout())
}

// NewCommit returns the identity of the next wave. It requires an incoming rollout.
func (s *State) NewCommit() *controlv1.Commit {
	rollout := s.GetIncomingRollout()
	if rollout.GetEpoch() == 0 {
		return &controlv1.Commit{RolloutId: rollout.GetId(), Epoch: s.GetNextEpoch()}
	}
	return &controlv1.Commit{RolloutId: rollout.GetId(), Epoch: rollout.GetEpoch(), WaveIndex: s.desired.GetWaveIndex() + 1}
}

// CheckWave returns why no wave can commit, whatever the gate's result, or nil.
func (s *State) CheckWave() error {
	switch rollout := s.GetIncomingRollout(); {
	case rollout == nil:
		return errors.New("no rollout is in progress")
	case rollout.GetOptions().GetStageOnly():
		return fmt.Errorf("rollout %d is not promoted", rollout.GetId())
	case rollout.GetUpload() != nil:
		return fmt.Errorf("rollout %d awaits its upload", rollout.GetId())
	case controlapi.IsWavePending(s.desired):
		return fmt.Errorf("epoch %d is not active yet", s.desired.GetEpoch())
	case s.IsBakePending():
		return fmt.Errorf("rollout %d has not passed its bake", rollout.GetId())
	default:
		return checkNotPaused(rollout)
	}
}

// checkDeferredCohorts requires that commit is for the next wave.
func (s *State) checkDeferredCohorts(commit *controlv1.Commit) error {
	deferred := core.DecodeCohortSet(commit.GetDeferredCohorts())
	// A rollback's first wave takes the cohorts that never left its version, so that only one epoch lags afterward.
	if commit.GetWaveIndex() == 0 && !deferred.Intersect(controlapi.GetLaggingCohorts(s.desired)).IsEmpty() {
		return fmt.Errorf("the commit defers cohorts of epoch %d", s.desired.GetPreviousEpoch())
	}
	return nil
}

// splitCohorts records the epoch of each cohort. It must run before the next epoch is committed.
func (t transition) splitCohorts() {
	cohorts := core.GetAllCohorts().Subtract(controlapi.GetLaggingCohorts(t.desired))
	group := &controlv1.CohortGroup{Epoch: t.desired.GetEpoch(), Version: t.desired.GetCurrent(), Cohorts: cohorts.Encode()}
	t.desired.LaggingGroups = append(slices.Clone(t.desired.GetLaggingGroups()), group)
}

// listRemainingGroups returns the cohorts that lag once the pending wave, if any, is active.
func (s *State) listRemainingGroups() (groups []*controlv1.CohortGroup) {
	moved := controlapi.GetMovingCohorts(s.desired)
	for _, group := range s.desired.GetLaggingGroups() {
		if cohorts := core.DecodeCohortSet(group.GetCohorts()).Subtract(moved); !cohorts.IsEmpty() {
			groups = append(groups, &controlv1.CohortGroup{Epoch: group.GetEpoch(), Version: group.GetVersion(), Cohorts: cohorts.Encode()})
		}
	}
	return groups
}

// endWave makes the committed epoch active for the moving cohorts.
func (t transition) endWave(isEarly bool) {
	groups := t.listRemainingGroups()
	t.desired.LaggingGroups, t.desired.MovingCohorts = groups, nil
	t.setPhase(controlv1.CutoverPhase_CUTOVER_PHASE_ACTIVE)
	if len(groups) > 0 {
		t.setPhase(controlv1.CutoverPhase_CUTOVER_PHASE_BETWEEN_WAVES)
	}
	if rollout := t.GetUnfinishedRollout(); rollout != nil {
		rollout.ReleasedEarly = isEarly
		t.recordWaveActivation(rollout)
		t.startBake(rollout)
		t.finishRollout(rollout)
	}
}

// finishRollout ends the unfinished rollout, if it has no wave or bake left.
func (t transition) finishRollout(rollout *controlv1.Rollout) {
	if !controlapi.IsCutoverPending(t.desired) && !t.awaitsVerdict(rollout) {
		rollout.State, rollout.Reason, rollout.Ended = controlv1.RolloutState_ROLLOUT_STATE_ACTIVE, "", t.action
		t.stampDesiredState()
	}
}

// resumeWaves ends a recovery in mid-rollout. The lagging cohorts keep the previous version, under a new epoch.
func (t transition) resumeWaves(lagging core.CohortSet) {
	t.snapshot.HighestEpoch++
	t.desired.PreviousEpoch = t.snapshot.GetHighestEpoch()
	t.desired.LaggingGroups = []*controlv1.CohortGroup{{Epoch: t.desired.GetPreviousEpoch(), Version: t.desired.GetPrevious(), Cohorts: lagging.Encode()}}
}
