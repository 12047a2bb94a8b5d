package state

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/gulmora/gulmora/internal/controlapi"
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

// GetQueuedRollout returns the staging rollout if it waits for the unfinished one, and otherwise nil.
func (s *State) GetQueuedRollout() *controlv1.Rollout {
	if staging := s.GetStagingRollout(); staging != s.GetIncomingRollout() {
		return staging
	}
	return nil
}

// isRolloutQueued reports whether commands must choose between a queued rollout and the one that it waits for.
func (s *State) isRolloutQueued() bool {
	queued := s.GetQueuedRollout()
	return queued != nil && !IsRollback(queued) && s.GetUnfinishedRollout() != nil && s.GetClusterVersion() >= core.ClusterVersion5
}

// findAwaitedRollback returns the unfinished rollout if a rollback is queued behind it, and otherwise nil.
// A command that speeds the queued one up has no effect unless it also applies to that one.
func (s *State) findAwaitedRollback() *controlv1.Rollout {
	if !IsRollback(s.GetQueuedRollout()) || s.GetClusterVersion() < core.ClusterVersion5 {
		return nil
	}
	return s.GetUnfinishedRollout()
}

// FindRollout returns the rollout that has id, or nil.
func (s *State) FindRollout(id uint64) *controlv1.Rollout {
	return find(s.ListRollouts(), func(rollout *controlv1.Rollout) bool { return rollout.GetId() == id })
}

// findCommittedRollout returns the rollout of the committed epoch, or nil if it has left the history.
func (s *State) findCommittedRollout() *controlv1.Rollout {
	for _, rollout := range slices.Backward(s.ListRollouts()) {
		if rollout.GetEpoch() != 0 {
			return rollout
		}
	}
	return nil
}

func (t transition) startRollout(start *controlv1.StartRollout) (*controlv1.Rollout, error) {
	if staging := t.GetStagingRollout(); staging != nil && staging.GetVersion() != start.GetVersion() {
		return nil, fmt.Errorf("the rollout of %s is still staging: wait for it, or run `gulmora rollout abort`", staging.GetVersion())
	}
	switch unregistered, err := t.findUnregisteredTarget(start); {
	case err != nil:
		return nil, err
	case unregistered != nil:
		return t.startUpload(unregistered, start.GetOptions())
	}
	if err := t.checkNotRolledBack(start.GetVersion(), t.findDigest(start.GetVersion())); err != nil && !start.GetOptions().GetForce() {
		return nil, err
	}
	return t.stageVersion(controlv1.RolloutKind_ROLLOUT_KIND_ROLLOUT, start.GetVersion(), start.GetOptions())
}

func (t transition) undoRollout(undo *controlv1.UndoRollout) (*controlv1.Rollout, error) {
	name := undo.GetVersion()
	if unfinished := t.GetUnfinishedRollout(); name == "" && t.isRolloutQueued() && IsRollback(unfinished) {
		t.raiseUrgency(unfinished, undo.GetOptions())
		t.clearPause(unfinished)
		return unfinished, nil
	}
	if name == "" {
		var err error
		if name, err = t.getDefaultRollbackVersion(); err != nil {
			return nil, err
		}
	}
	rollout, err := t.stageVersion(controlv1.RolloutKind_ROLLOUT_KIND_ROLLBACK, name, undo.GetOptions())
	if IsRollback(rollout) {
		t.clearPause(rollout)
	}
	if awaited := t.findAwaitedRollback(); awaited != nil && err == nil {
		t.raiseUrgency(awaited, undo.GetOptions())
		t.clearPause(awaited)
	}
	return rollout, err
}

// getDefaultRollbackVersion gives the same result during and after a rollback as
// before it, so that repeating the command does not bring the bad version back.
func (t transition) getDefaultRollbackVersion() (string, error) {
	switch latest := cmp.Or(t.GetStagingRollout(), t.findCommittedRollout()); {
	case IsRollback(latest):
		return latest.GetVersion(), nil
	case t.isRolloutQueued() && t.GetUnfinishedRollout().GetKind() == controlv1.RolloutKind_ROLLOUT_KIND_ROLLOUT:
		return t.desired.GetPrevious().GetName(), nil
	case t.GetStagingRollout() != nil:
		return "", fmt.Errorf("the rollout of %s is not committed: `gulmora rollout abort` ends it, "+
			"and `gulmora rollout undo --to VERSION` also replaces the current version", latest.GetVersion())
	case latest.GetKind() == controlv1.RolloutKind_ROLLOUT_KIND_RECOVERY && !t.isVersion1:
		return "", errors.New("the current epoch follows an override or a restore, so the previous version may be one that was rolled back: " +
			"name a version with `gulmora rollout undo --to VERSION`")
	case t.desired.GetPrevious() == nil:
		return "", errors.New("there is no previous version: name one with `gulmora rollout undo --to VERSION`")
	}
	previous := t.desired.GetPrevious().GetName()
	switch rollback := t.findRollbackOfPrevious(); {
	case rollback == nil || t.GetClusterVersion() < core.ClusterVersion3:
		return previous, nil
	case rollback.GetVersion() == t.desired.GetCurrent().GetName():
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
	return t.setTarget(kind, version, options)
}

func (t transition) setTarget(kind controlv1.RolloutKind, version *controlv1.Version, options *controlv1.RolloutOptions) (*controlv1.Rollout, error) {
	name := version.GetName()
	if err := validateOptions(options); err != nil {
		return nil, err
	}
	if err := validateMaxDelay(options); err != nil && !t.followsVersion3Rules() {
		return nil, err
	}
	current, previous := t.desired.GetCurrent().GetName(), t.desired.GetPrevious().GetName()
	if kind == controlv1.RolloutKind_ROLLOUT_KIND_ROLLBACK && controlapi.AreCohortsSplit(t.desired) &&
		name != current && name != previous && !IsRollback(t.GetUnfinishedRollout()) {
		return nil, fmt.Errorf("%s and %s both admit requests, and a third version cannot: run `gulmora rollout undo --to %[1]s`, and then repeat this command", previous, current)
	}
	if unfinished := t.GetUnfinishedRollout(); name == current && options.GetUrgent() && t.hasBake(unfinished) && t.GetClusterVersion() >= core.ClusterVersion5 {
		// The flag would end the bake, and with it the pause of a rollout that has no wave left.
		if err := checkNotPaused(unfinished); err != nil {
			return nil, err
		}
	}
	t.abortOtherUpload(version)
	if staging := t.GetStagingRollout(); staging != nil && staging.GetVersion() != name {
		reason := describeSupersession(name)
		if t.isRolloutQueued() && name != current {
			// The rollback is not directed at the queued version, so this reason must not mark it as withdrawn.
			remedy := fmt.Sprintf("`gulmora rollout start %s` starts it again", staging.GetVersion())
			if staging.GetUpload() != nil {
				remedy = controlapi.UploadRemedy
			}
			reason = fmt.Sprintf("it waited for %s, which is rolled back to %s: %s", current, name, remedy)
		}
		t.abortStaging(reason)
	}
	if committed := t.findCommittedRollout(); committed != nil && name == current {
		if t.hasWorkLeft() {
			t.raiseUrgency(committed, options)
		}
		return committed, nil
	}
	if t.hasWorkLeft() && name == previous && !IsRollback(t.GetUnfinishedRollout()) && !options.GetStageOnly() {
		kind = controlv1.RolloutKind_ROLLOUT_KIND_ROLLBACK
	}
	rollout := t.GetStagingRollout()
	if rollout == nil {
		rollout = t.appendRollout(name)
		t.dropEndedAssignments()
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
	mergeUrgency(options, rollout.GetOptions())
	return kind, options
}

func validateOptions(options *controlv1.RolloutOptions) error {
	if share := options.GetCanaryShare(); !(share >= 0 && share <= 1) {
		return fmt.Errorf("canary_share %v must be between 0 and 1", share)
	}
	if bake := options.GetBake().AsDuration(); bake < 0 {
		return fmt.Errorf("bake %v must not be negative", bake)
	}
	if limit := options.GetSiteBandwidthLimit(); limit < 0 {
		return fmt.Errorf("site_bandwidth_limit %d must not be negative", limit)
	}
	if deadline := options.GetDeadline().AsDuration(); deadline < 0 {
		return fmt.Errorf("deadline %v must not be negative", deadline)
	}
	return nil
}

func validateMaxDelay(options *controlv1.RolloutOptions) error {
	if maxDelay := options.GetMaxDelay().AsDuration(); maxDelay < 0 {
		return fmt.Errorf("max_delay %v must not be negative", maxDelay)
	}
	return nil
}

func (t transition) appendRollout(version string) *controlv1.Rollout {
	rollout := &controlv1.Rollout{Id: t.index, State: controlv1.RolloutState_ROLLOUT_STATE_STAGING, Version: version, Started: t.action}
	maxLength := maxRolloutCount
	if rollouts := t.ListRollouts(); t.hasWorkLeft() {
		// The remaining waves need their rollout.
		maxLength = max(maxLength, len(rollouts)+1-slices.Index(rollouts, t.GetUnfinishedRollout()))
	}
	t.snapshot.Rollouts = appendBounded(t.snapshot.Rollouts, rollout, maxLength)
	return rollout
}

func (t transition) promoteRollout(promote *controlv1.PromoteRollout) (*controlv1.Rollout, error) {
	rollout := t.GetStagingRollout()
	switch latest := t.GetLatestRollout(); {
	case t.isRolloutQueued() && (promote.GetUrgent() || promote.GetAcceptShedding() || promote.GetWithdrawSites() ||
		promote.GetOverdueBakeRolloutId() != 0 || !rollout.GetOptions().GetStageOnly()):
		rollout = t.GetUnfinishedRollout()
	case rollout != nil:
	case t.hasWorkLeft():
		rollout = t.GetUnfinishedRollout()
	case latest.GetPromoted() != nil && latest.GetEpoch() != 0:
		return latest, nil
	default:
		return nil, errors.New("no rollout is staging: `gulmora rollout start VERSION --stage-only` starts one")
	}
	awaited := t.findAwaitedRollback()
	if err := cmp.Or(checkNotPaused(rollout), checkNotPaused(awaited)); err != nil {
		return nil, err
	}
	if awaited != nil {
		t.raiseUrgency(awaited, promote)
	}
	if rollout.GetId() == promote.GetOverdueBakeRolloutId() && t.IsBakePending() {
		rollout.BakePassed, rollout.BakeWaived, rollout.Reason = t.action, true, ""
	}
	t.raiseUrgency(rollout, promote)
	rollout.Options.StageOnly, rollout.Promoted = false, t.action
	t.stampDesiredState()
	return rollout, nil
}

// hasWorkLeft reports whether the committed rollout needs more than the activation of a single wave.
func (s *State) hasWorkLeft() bool {
	rollout := s.GetUnfinishedRollout()
	return rollout != nil && (controlapi.AreCohortsSplit(s.desired) || s.hasBake(rollout))
}

// urgency is the options that a command can add to a rollout in progress, and that none revokes.
type urgency interface {
	GetUrgent() bool
	GetAcceptShedding() bool
	GetWithdrawSites() bool
}

func mergeUrgency(options *controlv1.RolloutOptions, added urgency) {
	options.Urgent = options.Urgent || added.GetUrgent()
	options.AcceptShedding = options.AcceptShedding || added.GetAcceptShedding()
	options.WithdrawSites = options.WithdrawSites || added.GetWithdrawSites()
}

func (t transition) raiseUrgency(rollout *controlv1.Rollout, added urgency) {
	rollout.Options = cmp.Or(rollout.GetOptions(), &controlv1.RolloutOptions{})
	mergeUrgency(rollout.GetOptions(), added)
	if rollout.GetEpoch() != 0 {
		t.finishRollout(rollout)
	}
	t.stampDesiredState()
}

func (t transition) abortRollout(abort *controlv1.AbortRollout) (*controlv1.Rollout, error) {
	rollout := t.FindRollout(cmp.Or(abort.GetRolloutId(), t.GetLatestRollout().GetId()))
	hasVersion5 := t.GetClusterVersion() >= core.ClusterVersion5
	if hasVersion5 && abort.GetRolloutId() == 0 {
		rollout = cmp.Or(t.GetStagingRollout(), t.GetUnfinishedRollout(), rollout)
	}
	switch {
	case rollout == nil:
		return nil, errors.New("there is no rollout to abort")
	case rollout.GetEpoch() != 0:
		return nil, fmt.Errorf("the rollout of %s is already committed as epoch %d: `gulmora rollout undo` rolls it back", rollout.GetVersion(), rollout.GetEpoch())
	case rollout == t.GetStagingRollout():
		t.abortStaging(cmp.Or(truncateText(abort.GetReason()), "aborted by "+t.action.GetActor()))
		if interrupted := t.GetUnfinishedRollout(); hasVersion5 && IsRollback(rollout) && interrupted != nil && !IsRollback(interrupted) {
			// The version was undone, so no further client may get it without a command. The error means that all have it.
			_, _ = t.pauseRollout()
		}
	}
	return rollout, nil
}

// abortStaging requires a staging rollout.
func (t transition) abortStaging(reason string) {
	rollout := t.GetStagingRollout()
	rollout.State, rollout.Reason, rollout.Ended = controlv1.RolloutState_ROLLOUT_STATE_ABORTED, reason, t.action
	t.desired.Target, t.desired.SiteBandwidthLimit = nil, 0
	t.stampDesiredState()
}
