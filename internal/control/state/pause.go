package state

import (
	"errors"
	"fmt"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// IsRolloutHeld reports whether a pause or a bake defers the next wave. The outgoing version then keeps its capacity.
func (s *State) IsRolloutHeld() bool {
	return s.GetIncomingRollout().GetPaused() != nil || s.IsBakePending()
}

func (t transition) pauseRollout() (*controlv1.Rollout, error) {
	rollout := t.GetIncomingRollout()
	switch {
	case rollout == nil:
		return nil, errors.New("no rollout is in progress")
	case rollout.GetEpoch() != 0 && len(t.listRemainingGroups()) == 0 && !t.awaitsVerdict(rollout):
		return nil, fmt.Errorf("the last wave to %s is already committed: `gulmora rollout undo` rolls it back", rollout.GetVersion())
	case rollout.GetPaused() == nil:
		rollout.Paused = t.action
		t.stampDesiredState()
	}
	return rollout, nil
}

// resumeRollout succeeds for a rollout that is not paused, so that a job can repeat it.
func (t transition) resumeRollout() (*controlv1.Rollout, error) {
	rollout := t.GetIncomingRollout()
	if rollout == nil {
		return nil, errors.New("no rollout is in progress")
	}
	t.clearPause(rollout)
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
