package state

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// maxReleaseAttemptCount limits how often one cutover pauses admission.
const maxReleaseAttemptCount = 3

// GetNextEpoch returns the epoch that the next commit must name.
func (s *State) GetNextEpoch() uint64 { return s.snapshot.GetHighestEpoch() + 1 }

// GetFenceDelay returns the longest TTL that was outstanding at the latest
// commit, or at the start of recovery.
func (s *State) GetFenceDelay() time.Duration { return s.snapshot.GetFenceDelay().AsDuration() }

// IsPreviousEpochReleased reports whether the sender of renewal admits nothing
// at the previous epoch during the current attempt at early release.
func (s *State) IsPreviousEpochReleased(renewal *controlv1.Renewal) bool {
	return renewal.GetRelease() ||
		(renewal.GetReleasedBelowEpoch() == s.desired.GetEpoch() && renewal.GetReleaseAttempt() == s.desired.GetReleaseAttempt())
}

// GetNextReleaseAttempt returns the attempt that a BeginRelease entry must name, if one can apply.
func (s *State) GetNextReleaseAttempt() (attempt uint32, isAllowed bool) {
	if s.desired.GetPhase() != controlv1.CutoverPhase_CUTOVER_PHASE_RELEASE_CANCELED {
		return 0, s.desired.GetPhase() == controlv1.CutoverPhase_CUTOVER_PHASE_SCHEDULED
	}
	attempt = s.desired.GetReleaseAttempt() + 1
	return attempt, attempt < maxReleaseAttemptCount
}

func (t transition) commit(commit *controlv1.Commit) error {
	rollout, err := t.requireStaging(commit.GetRolloutId())
	if err != nil {
		return err
	}
	if rollout.GetOptions().GetStageOnly() {
		return fmt.Errorf("rollout %d is not promoted", rollout.GetId())
	}
	if commit.GetEpoch() != t.GetNextEpoch() {
		return fmt.Errorf("the commit names epoch %d, expected %d", commit.GetEpoch(), t.GetNextEpoch())
	}
	if controlapi.IsCutoverPending(t.desired) {
		return fmt.Errorf("epoch %d is not active yet", t.desired.GetEpoch())
	}
	gate := t.EvaluateGate(commit.GetOldestFreshIndex(), (*controlv1.Holder).GetRenewal)
	if !gate.Passes() {
		return errors.New("the commit gate does not pass")
	}
	rollout.Shares = gate.listShares()
	t.snapshot.FenceDelay = durationpb.New(t.GetLongestTTL())
	t.desired.PreviousEpoch, t.desired.Previous = t.desired.GetEpoch(), t.desired.GetCurrent()
	t.commitVersion(rollout, t.desired.GetTarget())
	return nil
}

// commitVersion makes version the next epoch. The rollout's bandwidth limit
// remains, for the workers that are still fetching.
func (t transition) commitVersion(rollout *controlv1.Rollout, version *controlv1.Version) {
	epoch := t.GetNextEpoch()
	t.snapshot.HighestEpoch = epoch
	t.desired.Epoch, t.desired.Current, t.desired.Target, t.desired.ReleaseAttempt = epoch, version, nil, 0
	rollout.State, rollout.Epoch, rollout.Committed = controlv1.RolloutState_ROLLOUT_STATE_COMMITTED, epoch, t.action
	t.setPhase(controlv1.CutoverPhase_CUTOVER_PHASE_SCHEDULED)
}

// beginRelease discards the releases of earlier attempts, because their senders have resumed admission.
func (t transition) beginRelease(begin *controlv1.BeginRelease) error {
	attempt, isAllowed := t.GetNextReleaseAttempt()
	if !isAllowed || begin.GetEpoch() != t.desired.GetEpoch() || begin.GetAttempt() != attempt {
		return fmt.Errorf("epoch %d does not allow attempt %d at early release", begin.GetEpoch(), begin.GetAttempt())
	}
	t.desired.ReleaseAttempt = attempt
	for _, holder := range t.ListHolders() {
		holder.MustRelease = IsLive(holder)
	}
	t.setPhase(controlv1.CutoverPhase_CUTOVER_PHASE_RELEASING)
	return nil
}

func (t transition) cancelRelease(cancel *controlv1.CancelRelease) error {
	if err := t.requirePhase(cancel.GetEpoch(), controlv1.CutoverPhase_CUTOVER_PHASE_RELEASING); err != nil {
		return err
	}
	t.setPhase(controlv1.CutoverPhase_CUTOVER_PHASE_RELEASE_CANCELED)
	return nil
}

func (t transition) activate(activate *controlv1.Activate) error {
	if activate.GetEpoch() != t.desired.GetEpoch() || !controlapi.IsCutoverPending(t.desired) {
		return fmt.Errorf("epoch %d has no pending cutover", activate.GetEpoch())
	}
	if activate.GetEarly() {
		if err := t.requirePhase(activate.GetEpoch(), controlv1.CutoverPhase_CUTOVER_PHASE_RELEASING); err != nil {
			return err
		}
		if slices.ContainsFunc(t.ListHolders(), (*controlv1.Holder).GetMustRelease) {
			return fmt.Errorf("a holder has not released epoch %d", t.desired.GetPreviousEpoch())
		}
	}
	t.endCutover(activate.GetEarly())
	return nil
}

func (t transition) endCutover(isEarly bool) {
	if rollout := t.findCommittedRollout(); rollout != nil {
		rollout.State, rollout.Ended, rollout.ReleasedEarly = controlv1.RolloutState_ROLLOUT_STATE_ACTIVE, t.action, isEarly
	}
	t.desired.PreloadWorkers = nil
	t.setPhase(controlv1.CutoverPhase_CUTOVER_PHASE_ACTIVE)
}

func (s *State) requirePhase(epoch uint64, phase controlv1.CutoverPhase) error {
	if epoch != s.desired.GetEpoch() || phase != s.desired.GetPhase() {
		return fmt.Errorf("epoch %d is not in phase %s", epoch, controlapi.FormatEnum(phase))
	}
	return nil
}

func (t transition) setPhase(phase controlv1.CutoverPhase) {
	t.desired.Phase = phase
	t.stampDesiredState()
}
