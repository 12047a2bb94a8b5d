package state

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// maxRolloutCount is the length of the rollout history.
const maxRolloutCount = 1000

// ListRollouts returns the history, oldest first.
func (s *State) ListRollouts() []*controlv1.Rollout { return s.snapshot.GetRollouts() }

// GetLatestRollout returns the last rollout of the history, or nil.
func (s *State) GetLatestRollout() *controlv1.Rollout {
	if rollouts := s.ListRollouts(); len(rollouts) > 0 {
		return rollouts[len(rollouts)-1]
	}
	return nil
}

// GetStagingRollout returns the rollout of the target version, or nil.
func (s *State) GetStagingRollout() *controlv1.Rollout {
	if latest := s.GetLatestRollout(); latest.GetState() == controlv1.RolloutState_ROLLOUT_STATE_STAGING {
		return latest
	}
	return nil
}

// FindRollout returns the rollout that has id, or nil.
func (s *State) FindRollout(id uint64) *controlv1.Rollout {
	return find(s.ListRollouts(), func(rollout *controlv1.Rollout) bool { return rollout.GetId() == id })
}

// findCommittedRollout returns the rollout of the committed epoch, or nil if it has left the history.
func (s *State) findCommittedRollout() *controlv1.Rollout {
	return find(s.ListRollouts(), func(rollout *controlv1.Rollout) bool { return rollout.GetEpoch() == s.desired.GetEpoch() })
}

func (t transition) startRollout(start *controlv1.StartRollout) (*controlv1.Rollout, error) {
	if staging := t.GetStagingRollout(); staging != nil && staging.GetVersion() != start.GetVersion() {
		return nil, fmt.Errorf("the rollout of %s is still staging: wait for it, or run `gulmora rollout abort`", staging.GetVersion())
	}
	return t.stageVersion(controlv1.RolloutKind_ROLLOUT_KIND_ROLLOUT, start.GetVersion(), start.GetOptions())
}

func (t transition) undoRollout(undo *controlv1.UndoRollout) (*controlv1.Rollout, error) {
	name := undo.GetVersion()
	if name == "" {
		var err error
		if name, err = t.getDefaultRollbackVersion(); err != nil {
			return nil, err
		}
	}
	return t.stageVersion(controlv1.RolloutKind_ROLLOUT_KIND_ROLLBACK, name, undo.GetOptions())
}

// getDefaultRollbackVersion gives the same result during and after a rollback as
// before it, so that repeating the command does not bring the bad version back.
func (s *State) getDefaultRollbackVersion() (string, error) {
	switch latest := cmp.Or(s.GetStagingRollout(), s.findCommittedRollout()); {
	case IsRollback(latest):
		return latest.GetVersion(), nil
	case s.GetStagingRollout() != nil:
		return "", fmt.Errorf("the rollout of %s is not committed: `gulmora rollout abort` ends it, "+
			"and `gulmora rollout undo --to VERSION` also replaces the current version", latest.GetVersion())
	case latest.GetKind() == controlv1.RolloutKind_ROLLOUT_KIND_RECOVERY:
		return "", errors.New("the current epoch follows an override or a restore, so the previous version may be one that was rolled back: " +
			"name a version with `gulmora rollout undo --to VERSION`")
	case s.desired.GetPrevious() == nil:
		return "", errors.New("there is no previous version: name one with `gulmora rollout undo --to VERSION`")
	}
	previous := s.desired.GetPrevious().GetName()
	switch rollback := s.findRollbackOfPrevious(); {
	case rollback == nil || s.GetClusterVersion() < core.ClusterVersion3:
		return previous, nil
	case rollback.GetVersion() == s.desired.GetCurrent().GetName():
		return rollback.GetVersion(), nil
	default:
		return "", fmt.Errorf("rollout %d tried to roll back the previous version %s: name a version with `gulmora rollout undo --to VERSION`", rollback.GetId(), previous)
	}
}

// findRollbackOfPrevious returns the last rollback that started while the previous epoch was the highest, or nil.
func (s *State) findRollbackOfPrevious() *controlv1.Rollout {
	rollouts := s.ListRollouts()
	for _, rollout := range slices.Backward(rollouts[:max(slices.Index(rollouts, s.findCommittedRollout()), 0)]) {
		if rollout.GetEpoch() != 0 {
			break
		}
		if IsRollback(rollout) {
			return rollout
		}
	}
	return nil
}

// IsRollback reports whether an undo command started rollout, or repeated its start.
func IsRollback(rollout *controlv1.Rollout) bool {
	return rollout.GetKind() == controlv1.RolloutKind_ROLLOUT_KIND_ROLLBACK
}

// stageVersion makes the named version the target, in place of any other.
func (t transition) stageVersion(kind controlv1.RolloutKind, name string, options *controlv1.RolloutOptions) (*controlv1.Rollout, error) {
	version, err := t.getVersion(name)
	if err != nil {
		return nil, err
	}
	if err := validateOptions(options); err != nil {
		return nil, err
	}
	if staging := t.GetStagingRollout(); staging != nil && staging.GetVersion() != name {
		t.abortStaging("superseded by a rollback to " + name)
	}
	if committed := t.findCommittedRollout(); committed != nil && name == t.desired.GetCurrent().GetName() {
		return committed, nil
	}
	rollout := t.GetStagingRollout()
	if rollout == nil {
		rollout = t.appendRollout(name)
		t.desired.PreloadWorkers = nil
	}
	if t.GetClusterVersion() >= core.ClusterVersion3 {
		kind, options = mergeRepeatedCommand(rollout, kind, options)
	}
	rollout.Kind, rollout.Options = kind, options
	t.desired.Target, t.desired.SiteBandwidthLimit = version, options.GetSiteBandwidthLimit()
	t.stampDesiredState()
	return rollout, nil
}

// mergeRepeatedCommand returns the kind and options of rollout after another command
// names its version. That command may be stale, so it revokes no decision to proceed.
func mergeRepeatedCommand(rollout *controlv1.Rollout, kind controlv1.RolloutKind, options *controlv1.RolloutOptions) (controlv1.RolloutKind, *controlv1.RolloutOptions) {
	if IsRollback(rollout) {
		kind = rollout.GetKind()
	}
	options = cmp.Or(options, &controlv1.RolloutOptions{})
	options.StageOnly = options.StageOnly && rollout.GetPromoted() == nil && !IsRollback(rollout)
	options.Urgent = options.Urgent || rollout.GetOptions().GetUrgent()
	options.AcceptShedding = options.AcceptShedding || rollout.GetOptions().GetAcceptShedding()
	return kind, options
}

func validateOptions(options *controlv1.RolloutOptions) error {
	if limit := options.GetSiteBandwidthLimit(); limit < 0 {
		return fmt.Errorf("site_bandwidth_limit %d must not be negative", limit)
	}
	if deadline := options.GetDeadline().AsDuration(); deadline < 0 {
		return fmt.Errorf("deadline %v must not be negative", deadline)
	}
	return nil
}

func (t transition) appendRollout(version string) *controlv1.Rollout {
	rollout := &controlv1.Rollout{Id: t.index, State: controlv1.RolloutState_ROLLOUT_STATE_STAGING, Version: version, Started: t.action}
	t.snapshot.Rollouts = appendBounded(t.snapshot.Rollouts, rollout, maxRolloutCount)
	return rollout
}

func (t transition) promoteRollout(promote *controlv1.PromoteRollout) (*controlv1.Rollout, error) {
	rollout := t.GetLatestRollout()
	if rollout.GetPromoted() != nil && rollout.GetEpoch() != 0 {
		return rollout, nil
	}
	if rollout != t.GetStagingRollout() || rollout == nil {
		return nil, errors.New("no rollout is staging: `gulmora rollout start VERSION --stage-only` starts one")
	}
	options := cmp.Or(rollout.GetOptions(), &controlv1.RolloutOptions{})
	options.StageOnly = false
	options.Urgent = options.Urgent || promote.GetUrgent()
	options.AcceptShedding = options.AcceptShedding || promote.GetAcceptShedding()
	rollout.Options, rollout.Promoted = options, t.action
	t.stampDesiredState()
	return rollout, nil
}

func (t transition) abortRollout(abort *controlv1.AbortRollout) (*controlv1.Rollout, error) {
	rollout := t.FindRollout(cmp.Or(abort.GetRolloutId(), t.GetLatestRollout().GetId()))
	switch {
	case rollout == nil:
		return nil, errors.New("there is no rollout to abort")
	case rollout.GetEpoch() != 0:
		return nil, fmt.Errorf("the rollout of %s is already committed as epoch %d: `gulmora rollout undo` rolls it back", rollout.GetVersion(), rollout.GetEpoch())
	case rollout == t.GetStagingRollout():
		t.abortStaging(cmp.Or(truncateText(abort.GetReason()), "aborted by "+t.action.GetActor()))
	}
	return rollout, nil
}

// abortStaging requires a staging rollout.
func (t transition) abortStaging(reason string) {
	rollout := t.GetStagingRollout()
	rollout.State, rollout.Reason, rollout.Ended = controlv1.RolloutState_ROLLOUT_STATE_ABORTED, reason, t.action
	t.desired.Target, t.desired.SiteBandwidthLimit, t.desired.PreloadWorkers = nil, 0, nil
	t.stampDesiredState()
}

func (t transition) setPreload(preload *controlv1.Preload) error {
	if _, err := t.requireStaging(preload.GetRolloutId()); err != nil {
		return err
	}
	t.desired.PreloadWorkers = preload.GetWorkers()
	t.stampDesiredState()
	return nil
}

func (s *State) requireStaging(rolloutID uint64) (*controlv1.Rollout, error) {
	rollout := s.GetStagingRollout()
	if rollout == nil || rollout.GetId() != rolloutID {
		return nil, fmt.Errorf("rollout %d is not staging", rolloutID)
	}
	return rollout, nil
}
