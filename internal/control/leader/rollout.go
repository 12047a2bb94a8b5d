package leader

import (
	"cmp"
	"fmt"
	"time"

	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// reviewInterval is the period of the checks that read every worker's report
// and are not on the path to a commit.
const reviewInterval = 250 * time.Millisecond

// assessment is the leader's view of the staging rollout at one instant.
type assessment struct {
	*leader
	now     clock.Instant
	rollout *controlv1.Rollout
	gate    state.Gate
}

// assessRollout requires a staging rollout.
func (l *leader) assessRollout(now clock.Instant) assessment {
	rollout := l.state.GetStagingRollout()
	if l.progress == nil || l.progress.rolloutID != rollout.GetId() {
		l.progress = newRolloutProgress(rollout.GetId(), now)
	}
	return assessment{leader: l, now: now, rollout: rollout, gate: l.state.EvaluateGate(l.getOldestFreshIndex(now), l.getLatestRenewal)}
}

func (s step) advanceRollout() {
	if s.state.GetStagingRollout() == nil || isPending(s.leader, (*controlv1.Entry).GetCommit) {
		return
	}
	a := s.assessRollout(s.now)
	a.recordCapacity()
	if a.isCommitPermitted() && len(a.listCapacityBlockers()) == 0 {
		s.proposeCommit(a.rollout)
	} else if s.now.Sub(s.progress.reviewedAt) >= reviewInterval {
		s.progress.reviewedAt = s.now
		s.reviewRollout(a)
	}
}

// isCommitPermitted reports whether only the load can still delay the commit.
func (a assessment) isCommitPermitted() bool {
	return a.gate.Passes() && !a.rollout.GetOptions().GetStageOnly() && !controlapi.IsCutoverPending(a.state.GetDesiredState())
}

func (a assessment) getDeadline() time.Duration {
	return cmp.Or(a.rollout.GetOptions().GetDeadline().AsDuration(), a.config.RolloutDeadline)
}

func (a assessment) hasDeadlinePassed() bool {
	return a.now.Sub(a.rolloutAppendedAt) >= a.getDeadline()
}

func (s step) reviewRollout(a assessment) {
	a.recordStaging()
	described := a.describeRollout()
	isStalled := described.GetState() == controlv1.RolloutState_ROLLOUT_STATE_STALLED
	if isStalled && !s.progress.isStalled {
		s.options.Logger.Warn("rollout stalled", "version", described.GetVersion(), "reason", described.GetReason())
	}
	s.progress.isStalled = isStalled

	switch {
	// A stage-only rollout may wait for its promotion indefinitely.
	case a.hasDeadlinePassed() && (isStalled || !a.rollout.GetOptions().GetStageOnly()):
		s.proposeAbort(a.rollout, fmt.Sprintf("the deadline of %v passed: %s", a.getDeadline(), described.GetReason()))
	case a.isLoadAware() && !controlapi.IsCutoverPending(s.state.GetDesiredState()):
		s.proposePreload(a)
	}
}

func (s step) proposeAbort(rollout *controlv1.Rollout, reason string) {
	if isPending(s.leader, (*controlv1.Entry).GetCommand) {
		return
	}
	command := &controlv1.Command{
		IdempotencyKey: fmt.Sprintf("deadline/%d", rollout.GetId()),
		Operation:      &controlv1.Command_AbortRollout{AbortRollout: &controlv1.AbortRollout{RolloutId: rollout.GetId(), Reason: reason}},
	}
	s.propose(proposal{entry: &controlv1.Entry{Operation: &controlv1.Entry_Command{Command: command}}})
}
