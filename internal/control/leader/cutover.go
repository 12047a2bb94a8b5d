package leader

import (
	"slices"

	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease"
)

// responsivenessTimeout is the silence after which a holder is not expected to
// acknowledge an early activation.
const responsivenessTimeout = lease.RenewalInterval * 3 / 2

// fence is the instant, on the clock of the leader that proposed the commit of
// a wave, after which none of its cohorts is admitted at a lower epoch.
type fence struct {
	epoch     uint64
	waveIndex uint32
	clock.Deadline
}

// getFence returns the fence of the latest wave, or an upper bound on it if
// another leader fixed it.
func (l *leader) getFence() (fenceTime clock.Instant, isExact bool) {
	if desired := l.state.GetDesiredState(); l.fence.epoch == desired.GetEpoch() && l.fence.waveIndex == desired.GetWaveIndex() {
		return l.fence.Start.Boot.Add(l.fence.Duration), true
	}
	return l.fenceAppendedAt.Add(l.config.toUpperBound(l.state.GetFenceDelay())), false
}

// proposeCommit fixes the fence from proposedAt. Every renewal that precedes the
// commit in the log was sent before then, and no member appends it earlier.
func (s step) proposeCommit(a assessment, deferred core.CohortSet) {
	proposedAt := s.options.Clock.Now()
	commit := s.state.NewCommit()
	commit.OldestFreshIndex, commit.DeferredCohorts = s.getOldestFreshIndex(s.now), deferred.Encode()
	commit.UntriedSites = a.listUncheckedSites()
	isAppended := s.propose(proposal{
		entry: &controlv1.Entry{Operation: &controlv1.Entry_Commit{Commit: commit}},
		onApplied: func(outcome outcome) {
			if outcome.rejection != nil {
				s.options.Logger.Info("commit rejected", "epoch", commit.GetEpoch(), "error", outcome.rejection)
				return
			}
			s.fence = fence{commit.GetEpoch(), commit.GetWaveIndex(), clock.Deadline{Start: proposedAt, Duration: s.state.GetFenceDelay()}}
		},
	})
	if !isAppended {
		return
	}
	s.options.Logger.Info("commit proposed", "epoch", commit.GetEpoch(), "version", a.rollout.GetVersion(), "wave_index", commit.GetWaveIndex(),
		"deferred_cohort_count", deferred.Len(), "unresponsive_routers", s.listRouters(s.isUnresponsive))
	if s.state.GetDesiredState().GetEpoch() != 0 && !s.isPromiseExpected(s.now) {
		s.proposeEarlyActivation(&controlv1.BeginEarlyActivation{Epoch: commit.GetEpoch(), WaveIndex: commit.GetWaveIndex()})
	}
}

func (s step) advanceCutover() {
	desired := s.state.GetDesiredState()
	if !controlapi.IsWavePending(desired) || isPending(s.leader, (*controlv1.Entry).GetActivate) {
		return
	}
	fenceTime, _ := s.getFence()
	attempt, isAttemptAllowed := s.state.GetNextReleaseAttempt()
	// A router with an extension is no holder, so neither the fence nor the releases cover it.
	hasSealEnded := s.hasSealEnded(s.waveBarrierIndex, s.now)
	switch {
	case s.now >= fenceTime && hasSealEnded || desired.GetPreviousEpoch() == 0:
		s.proposeActivation(false)
	case desired.GetPhase() == controlv1.CutoverPhase_CUTOVER_PHASE_RELEASING:
		s.advanceEarlyActivation(desired.GetEpoch(), hasSealEnded)
	case isAttemptAllowed && hasSealEnded && fenceTime.Sub(s.now) > 2*s.config.EarlyReleaseTimeout && (attempt == 0 || s.canRetryEarlyActivation()):
		s.proposeEarlyActivation(&controlv1.BeginEarlyActivation{Epoch: desired.GetEpoch(), WaveIndex: desired.GetWaveIndex(), Attempt: attempt})
	}
}

// canRetryEarlyActivation reports whether every live holder has acknowledged the
// cancellation. Each has then admitted its queued requests, so no request waits
// through two pauses. If this leader's own attempt timed out, they must also have
// done so within another timeout: a slower holder would miss the next attempt too.
func (s step) canRetryEarlyActivation() bool {
	if s.releaseDeadline != 0 && s.now.Sub(s.releaseDeadline) > s.config.EarlyReleaseTimeout {
		return false
	}
	return !slices.ContainsFunc(s.state.ListHolders(), func(holder *controlv1.Holder) bool {
		return state.IsLive(holder) && s.getLatestRenewal(holder).GetSeenIndex() < s.state.GetDesiredState().GetLogIndex()
	})
}

func (s step) proposeActivation(isEarly bool) {
	desired := s.state.GetDesiredState()
	activate := &controlv1.Activate{Epoch: desired.GetEpoch(), WaveIndex: desired.GetWaveIndex(), Early: isEarly}
	s.propose(proposal{entry: &controlv1.Entry{Operation: &controlv1.Entry_Activate{Activate: activate}}})
}

// canActivateEarly reports whether every holder is responsive, and recent attempts kept their leader.
func (s step) canActivateEarly() bool {
	return s.config.EarlyRelease && s.now >= s.interruptions.suspensionEnd && len(s.listRouters(s.isUnresponsive)) == 0
}

// proposeEarlyActivation begins an attempt only if canActivateEarly.
func (s step) proposeEarlyActivation(begin *controlv1.BeginEarlyActivation) {
	if !s.canActivateEarly() || isPending(s.leader, (*controlv1.Entry).GetBeginEarlyActivation) {
		return
	}
	isAppended := s.propose(proposal{
		entry: &controlv1.Entry{Operation: &controlv1.Entry_BeginEarlyActivation{BeginEarlyActivation: begin}},
		onApplied: func(outcome) {
			s.releaseDeadline, s.isReleaseExtended = s.readClock().Add(s.config.EarlyReleaseTimeout), false
		},
	})
	if isAppended {
		s.options.Logger.Info("release proposed", "epoch", begin.GetEpoch(), "attempt", begin.GetAttempt())
	}
}

// listRouters returns the names of the holders that match.
func (l *leader) listRouters(matches func(*controlv1.Holder) bool) []string {
	var routers []string
	for _, holder := range l.state.ListHolders() {
		if matches(holder) {
			routers = append(routers, holder.GetRenewal().GetRouter())
		}
	}
	return routers
}

func (s step) isUnresponsive(holder *controlv1.Holder) bool { return s.isUnresponsiveAt(holder, s.now) }

func (l *leader) isUnresponsiveAt(holder *controlv1.Holder, now clock.Instant) bool {
	view := l.findHolderView(holder)
	return state.IsLive(holder) && (view == nil || now.Sub(view.receivedAt) > responsivenessTimeout)
}

func (s step) advanceEarlyActivation(epoch uint64, hasSealEnded bool) {
	if isPending(s.leader, (*controlv1.Entry).GetCancelEarlyActivation) {
		return
	}
	awaitedRouters := s.listRouters(func(holder *controlv1.Holder) bool {
		return holder.GetMustRelease() && !s.state.IsPreviousEpochReleased(s.getLatestRenewal(holder))
	})
	switch {
	case len(awaitedRouters) == 0 && hasSealEnded:
		s.proposeActivation(true)
	case s.now >= s.releaseDeadline:
		s.options.Logger.Warn("early release canceled", "epoch", epoch, "awaited_routers", awaitedRouters, "has_seal_ended", hasSealEnded)
		s.propose(proposal{entry: s.newCancellation()})
	}
}
