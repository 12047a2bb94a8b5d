package state

import (
	"errors"
	"fmt"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// IsRolloutHeld reports whether a pause or a bake defers the next wave. The outgoing version then keeps its capacity.
func (s *State) IsRolloutHeld() bool {
	return s.GetIncomingRollout().GetPaused() != nil || s.IsBakePending()
}

// isPastLastCommit reports whether rollout has no wave or bake left that a pause could defer.
func (s *State) isPastLastCommit(rollout *controlv1.Rollout) bool {
	return rollout.GetEpoch() != 0 && len(s.listRemainingGroups()) == 0 && !s.awaitsVerdict(rollout)
}

// findPauseTarget returns the incoming rollout, or the queued one if the next commit belongs to it. It may return nil.
func (s *State) findPauseTarget() *controlv1.Rollout {
	rollout, queued := s.GetIncomingRollout(), s.GetQueuedRollout()
	if queued != nil && s.isPastLastCommit(rollout) && s.GetClusterVersion() >= core.ClusterVersion5 {
		return queued
	}
	return rollout
}

func (t transition) pauseRollout() (*controlv1.Rollout, error) {
	rollout := t.findPauseTarget()
	switch {
	case rollout == nil:
		return nil, errors.New("no rollout is in progress")
	case t.isPastLastCommit(rollout):
		return nil, fmt.Errorf("the last wave to %s is already committed: `gulmora rollout undo` rolls it back", rollout.GetVersion())
	case rollout.GetPaused() == nil:
		rollout.Paused = t.action
		t.stampDesiredState()
	}
	return rollout, nil
}

// resumeRollout succeeds for a rollout that is not paused, so that a job can repeat it.
func (t transition) resumeRollout() (*controlv1.Rollout, error) {
	rollout := t.findPauseTarget()
	if rollout == nil {
		return nil, errors.New("no rollout is in progress")
	}
	t.clearPause(t.GetIncomingRollout())
	if t.GetClusterVersion() >= core.ClusterVersion5 {
		t.clearPause(t.GetQueuedRollout())
	}
	return rollout, nil
}

func (t transition) clearPause(rollout *controlv1.Rollout) {
	if rollout.GetPaused() != nil {
		rollout.Paused = nil
		t.stampDesiredState()
	}
}

func checkNotPaused(rollout *controlv1.Rollout) error {
	if rollout.GetPaused() == nil {
		return nil
	}
	return fmt.Errorf("the %s to %s is paused: `gulmora rollout resume` continues it", controlapi.FormatEnum(rollout.GetKind()), rollout.GetVersion())
}
