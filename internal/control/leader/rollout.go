package leader

import (
	"cmp"
	"fmt"
	"time"

	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// reviewInterval is the period of the checks that read every worker's report
// and are not on the path to a commit.
const reviewInterval = 250 * time.Millisecond

// assessment is the leader's view of the incoming rollout at one instant. rollout is nil if there is none.
type assessment struct {
	*leader
	now     clock.Instant
	rollout *controlv1.Rollout
	gate    state.Gate
}

func (l *leader) assessRollout(now clock.Instant) assessment {
	rollout := l.state.GetIncomingRollout()
	if l.progress == nil || l.progress.rolloutID != rollout.GetId() {
		l.progress = newRolloutProgress(rollout.GetId(), now)
		l.progress.reloads.isInherited = rollout != nil && l.rolloutAppendedAt < l.electedAt
	}
	return assessment{leader: l, now: now, rollout: rollout, gate: l.state.EvaluateGate(l.getOldestFreshIndex(now), l.getLatestRenewal)}
}

func (s step) advanceRollout() {
	// A review reads every worker's report, and new assignments invalidate the plan, so a large fleet gets both less often.
	planLifetime := s.assignedPlan.getLifetime()
	isReviewDue := s.now.Sub(s.reviewedAt) >= max(reviewInterval, planLifetime)
	if isReviewDue {
		s.reviewedAt = s.now
		s.sampleDemand(s.now)
		s.proposeCanaryRequirement()
		s.proposeJoins()
		s.abortAbandonedUpload()
		s.advanceWithdrawals()
		s.proposeSwapUpdate()
	}
	isIdle := s.state.GetIncomingRollout() == nil && len(s.state.GetDesiredState().GetAssignments()) == 0
	// A plan is valid only for the assignments and cohorts from which it was computed.
	if isIdle || isPending(s.leader, (*controlv1.Entry).GetCommit) || isPending(s.leader, (*controlv1.Entry).GetActivate) ||
		isPending(s.leader, (*controlv1.Entry).GetAssignWorkers) {
		return
	}
	a := s.assessRollout(s.now)
	a.recordCapacity()
	if a.isCommitPermitted() {
		if deferred, isDue := a.selectCurrentWave(); isDue {
			s.proposeAssignments(a.getPlan(), true)
			s.proposeCommit(a, deferred)
			return
		}
	}
	if s.now.Sub(s.lastAssignmentAt) >= max(minAssignmentInterval, planLifetime) && (isReviewDue || a.isGateExpected()) {
		if plan := a.getPlan(); plan != s.assignedPlan || isReviewDue {
			s.assignedPlan = plan
			s.proposeAssignments(plan, false)
		}
	}
	if isReviewDue && a.rollout != nil {
		s.reviewRollout(a)
	}
}

// isCommitPermitted reports whether only the load can still delay the commit.
func (a assessment) isCommitPermitted() bool {
	return a.gate.Passes() && a.state.CheckWave() == nil && a.hasSealQuorum(a.now)
}

func (l *leader) getDeadline(rollout *controlv1.Rollout) time.Duration {
	return cmp.Or(rollout.GetOptions().GetDeadline().AsDuration(), l.config.RolloutDeadline)
}

// hasDeadlinePassed is false for a rollback, whose abort would keep the undone version in service. Only its own
// deadline ends one, and only if that lets no interrupted rollout continue.
func (a assessment) hasDeadlinePassed() bool {
	if state.IsRollback(a.rollout) && (a.rollout.GetOptions().GetDeadline().AsDuration() == 0 || a.state.GetUnfinishedRollout() != nil) {
		return false
	}
	return a.rollout.GetEpoch() == 0 && a.rollout.GetPaused() == nil && a.now.Sub(a.rolloutAppendedAt) >= a.getDeadline(a.rollout)
}

func (s step) reviewRollout(a assessment) {
	a.recordStaging()
	a.updateHoldEstimate()
	described := a.describeRollout()
	isStalled := described.GetState() == controlv1.RolloutState_ROLLOUT_STATE_STALLED
	if isStalled && !s.progress.isStalled {
		s.options.Logger.Warn("rollout stalled", "version", described.GetVersion(), "reason", described.GetReason())
	}
	s.progress.isStalled = isStalled

	// A stage-only rollout may wait for its promotion indefinitely.
	if a.hasDeadlinePassed() && (isStalled || !a.rollout.GetOptions().GetStageOnly()) {
		s.proposeAbort(a.rollout, fmt.Sprintf("the deadline of %v passed: %s", a.getDeadline(a.rollout), described.GetReason()))
	}
}

// getRolloutCommand returns entry's command if it can end a rollout or change its deadline, and otherwise nil.
func getRolloutCommand(entry *controlv1.Entry) *controlv1.Command {
	switch entry.GetCommand().GetOperation().(type) {
	case *controlv1.Command_StartRollout, *controlv1.Command_UndoRollout, *controlv1.Command_PromoteRollout,
		*controlv1.Command_AbortRollout, *controlv1.Command_PauseRollout, *controlv1.Command_ResumeRollout:
		return entry.GetCommand()
	default:
		return nil
	}
}

func (s step) proposeAbort(rollout *controlv1.Rollout, reason string) {
	if isPending(s.leader, getRolloutCommand) {
		return
	}
	command := &controlv1.Command{
		IdempotencyKey: fmt.Sprintf("deadline/%d", rollout.GetId()),
		Operation:      &controlv1.Command_AbortRollout{AbortRollout: &controlv1.AbortRollout{RolloutId: rollout.GetId(), Reason: reason}},
	}
	s.propose(proposal{entry: &controlv1.Entry{Operation: &controlv1.Entry_Command{Command: command}}})
}
