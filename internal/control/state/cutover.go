package state

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// maxReleaseAttemptCount limits how often one wave pauses admission.
const maxReleaseAttemptCount = 3

// GetNextEpoch returns the epoch that the next commit must name.
func (s *State) GetNextEpoch() uint64 { return s.snapshot.GetHighestEpoch() + 1 }

// GetFenceDelay returns the longest TTL that was outstanding at the latest
// commit, or at the start of recovery.
func (s *State) GetFenceDelay() time.Duration { return s.snapshot.GetFenceDelay().AsDuration() }

// IsPreviousEpochReleased reports whether the sender of renewal admits nothing
// at the previous epoch during the current attempt at early activation.
func (s *State) IsPreviousEpochReleased(renewal *controlv1.Renewal) bool {
	isForWave := renewal.GetReleasedBelowEpoch() == s.desired.GetEpoch() && renewal.GetReleasedWaveIndex() == s.desired.GetWaveIndex()
	return renewal.GetRelinquished() || (isForWave && renewal.GetReleaseAttempt() == s.desired.GetReleaseAttempt())
}

// GetNextReleaseAttempt returns the attempt that a BeginEarlyActivation entry must name, if one can apply.
func (s *State) GetNextReleaseAttempt() (attempt uint32, isAllowed bool) {
	if s.desired.GetPhase() != controlv1.CutoverPhase_CUTOVER_PHASE_RELEASE_CANCELED {
		return 0, s.desired.GetPhase() == controlv1.CutoverPhase_CUTOVER_PHASE_SCHEDULED
	}
	attempt = s.desired.GetReleaseAttempt() + 1
	return attempt, attempt < maxReleaseAttemptCount
}

func (t transition) commit(commit *controlv1.Commit) error {
	rollout := t.GetIncomingRollout()
	if rollout == nil || rollout.GetId() != commit.GetRolloutId() {
		return fmt.Errorf("rollout %d is not staging", commit.GetRolloutId())
	}
	if err := t.CheckWave(); err != nil {
		return err
	}
	if expected := t.NewCommit(); commit.GetEpoch() != expected.GetEpoch() || commit.GetWaveIndex() != expected.GetWaveIndex() {
		return fmt.Errorf("the commit names epoch %d and wave %d, expected %d and %d", commit.GetEpoch(), commit.GetWaveIndex(), expected.GetEpoch(), expected.GetWaveIndex())
	}
	if err := cmp.Or(t.checkDeferredCohorts(commit), t.checkVersion3Split(commit)); err != nil {
		return err
	}
	gate := t.EvaluateGate(commit.GetOldestFreshIndex(), (*controlv1.Holder).GetRenewal)
	if !gate.Passes() {
		return fmt.Errorf("the commit gate does not pass for wave %d of epoch %d", commit.GetWaveIndex(), commit.GetEpoch())
	}
	t.snapshot.FenceDelay = durationpb.New(t.GetLongestTTL())
	deferred := core.DecodeCohortSet(commit.GetDeferredCohorts())
	if commit.GetWaveIndex() == 0 {
		if !deferred.IsEmpty() || controlapi.AreCohortsSplit(t.desired) {
			t.splitCohorts()
		}
		rollout.Shares = gate.listShares()
		t.desired.PreviousEpoch, t.desired.Previous = t.desired.GetEpoch(), t.desired.GetCurrent()
		t.commitVersion(rollout, t.desired.GetTarget())
		if t.GetClusterVersion() >= core.ClusterVersion5 {
			t.desired.UntriedSites = commit.GetUntriedSites()
			t.markNewSitesUntried()
		}
	}
	if controlapi.AreCohortsSplit(t.desired) {
		t.desired.MovingCohorts = controlapi.GetLaggingCohorts(t.desired).Subtract(deferred).Encode()
	}
	if t.GetClusterVersion() >= core.ClusterVersion3 {
		rollout.WaveCount++
	}
	t.recordWaveCommit(rollout)
	t.desired.WaveIndex, t.desired.ReleaseAttempt = commit.GetWaveIndex(), 0
	t.setPhase(controlv1.CutoverPhase_CUTOVER_PHASE_SCHEDULED)
	t.raiseBarrier()
	return nil
}

// commitVersion makes version the next epoch. The rollout's bandwidth limit
// remains, for the workers that are still fetching.
func (t transition) commitVersion(rollout *controlv1.Rollout, version *controlv1.Version) {
	t.supersedeUnfinishedRollout(rollout)
	epoch := t.GetNextEpoch()
	t.snapshot.HighestEpoch = epoch
	if version.GetName() != t.desired.GetCurrent().GetName() { // A recovery can commit the same version.
		t.desired.UntriedSites = nil
	}
	t.desired.Epoch, t.desired.Current, t.desired.Target = epoch, version, nil
	t.desired.WaveIndex, t.desired.ReleaseAttempt = 0, 0
	rollout.State, rollout.Epoch, rollout.Committed = controlv1.RolloutState_ROLLOUT_STATE_COMMITTED, epoch, t.action
}

func (t transition) supersedeUnfinishedRollout(rollout *controlv1.Rollout) {
	if interrupted := t.GetUnfinishedRollout(); interrupted != nil {
		interrupted.State, interrupted.Ended = controlv1.RolloutState_ROLLOUT_STATE_ABORTED, t.action
		interrupted.Reason = cmp.Or(interrupted.GetReason(), fmt.Sprintf("superseded by a %s to %s", controlapi.FormatEnum(rollout.GetKind()), rollout.GetVersion()))
	}
}

// beginEarlyActivation discards the releases of earlier attempts, because their senders have resumed admission.
func (t transition) beginEarlyActivation(begin *controlv1.BeginEarlyActivation) error {
	attempt, isAllowed := t.GetNextReleaseAttempt()
	if !isAllowed || begin.GetEpoch() != t.desired.GetEpoch() || begin.GetWaveIndex() != t.desired.GetWaveIndex() || begin.GetAttempt() != attempt {
		return fmt.Errorf("epoch %d does not allow attempt %d at early activation", begin.GetEpoch(), begin.GetAttempt())
	}
	t.desired.ReleaseAttempt = attempt
	for _, holder := range t.ListHolders() {
		holder.MustRelease = IsLive(holder)
	}
	t.setPhase(controlv1.CutoverPhase_CUTOVER_PHASE_RELEASING)
	return nil
}

func (t transition) cancelEarlyActivation(cancel *controlv1.CancelEarlyActivation) error {
	if err := t.requirePhase(cancel.GetEpoch(), controlv1.CutoverPhase_CUTOVER_PHASE_RELEASING); err != nil {
		return err
	}
	t.setPhase(controlv1.CutoverPhase_CUTOVER_PHASE_RELEASE_CANCELED)
	return nil
}

func (t transition) activate(activate *controlv1.Activate) error {
	if activate.GetEpoch() != t.desired.GetEpoch() || activate.GetWaveIndex() != t.desired.GetWaveIndex() || !controlapi.IsWavePending(t.desired) {
		return fmt.Errorf("epoch %d has no pending cutover in wave %d", activate.GetEpoch(), activate.GetWaveIndex())
	}
	if activate.GetEarly() {
		if err := t.requirePhase(activate.GetEpoch(), controlv1.CutoverPhase_CUTOVER_PHASE_RELEASING); err != nil {
			return err
		}
		if slices.ContainsFunc(t.ListHolders(), (*controlv1.Holder).GetMustRelease) {
			return fmt.Errorf("a holder has not released epoch %d", t.desired.GetPreviousEpoch())
		}
	}
	t.endWave(activate.GetEarly())
	return nil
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
