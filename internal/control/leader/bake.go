package leader

import (
	"fmt"
	"time"

	"github.com/gulmora/gulmora/internal/bake"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	bakeReviewInterval = 500 * time.Millisecond
	// defaultCanaryBakeTime applies to a canary for which neither the command nor the fleet sets a bake.
	defaultCanaryBakeTime = 2 * time.Minute
)

// bakeReview is one leader's comparison of a baking rollout with its predecessor.
type bakeReview struct {
	rolloutID  uint64
	judge      *bake.Judge
	reviewedAt clock.Instant
	// evidence is replaced, never modified.
	evidence *controlv1.BakeEvidence
	verdict  bake.Verdict
}

// advanceBake proposes the verdict. A regression also fails a bake that has passed,
// for as long as waves remain. A bake that lacks evidence at the rollout's deadline fails.
func (s step) advanceBake() {
	rollout := s.state.GetBakingRollout()
	if rollout == nil {
		s.bakeReview = nil
		return
	}
	if s.bakeReview == nil || s.bakeReview.rolloutID != rollout.GetId() {
		s.bakeReview = &bakeReview{rolloutID: rollout.GetId(), judge: bake.NewJudge(s.now)}
	}
	review := s.bakeReview
	if s.now.Sub(review.reviewedAt) < bakeReviewInterval || isPending(s.leader, (*controlv1.Entry).GetEndBake) {
		return
	}
	previousEpoch := core.Epoch(s.state.GetDesiredState().GetPreviousEpoch())
	review.reviewedAt, review.evidence = s.now, bake.Compare(s.listRouterSamples(s.now), core.Epoch(rollout.GetEpoch()), previousEpoch)
	ending := &controlv1.EndBake{RolloutId: rollout.GetId(), Evidence: review.evidence}
	review.verdict = review.judge.ReviewEvidence(review.evidence, s.now)
	isVerdictDue := s.isBakeOverdue(s.now) && rollout.GetPaused() == nil
	switch deadline := s.getDeadline(rollout); {
	case review.verdict.Regression != nil:
		ending.Reason = "the bake found " + bake.DescribeComparison(review.verdict.Regression)
	case isVerdictDue && review.verdict.MayPass:
		ending.Passed = true
	case isVerdictDue && review.verdict.LacksEvidence && s.now.Sub(s.rolloutAppendedAt) >= deadline:
		ending.Reason = fmt.Sprintf("the deadline of %v passed, and the bake lacked evidence: %s", deadline, review.evidence.GetDeficiency())
	default:
		return
	}
	if ending.GetPassed() {
		s.options.Logger.Info("bake passed", "version", rollout.GetVersion())
	} else {
		s.options.Logger.Warn("bake failed", "version", rollout.GetVersion(), "reason", ending.GetReason())
	}
	s.propose(proposal{entry: &controlv1.Entry{Operation: &controlv1.Entry_EndBake{EndBake: ending}}})
}

// proposeCanaryRequirement logs that requests have client IDs. They may pause during a stall, and the next leader must still not skip the canary.
func (s step) proposeCanaryRequirement() {
	rollout := s.state.GetStagingRollout()
	if rollout.GetOptions().GetCanaryShare() == 0 || rollout.GetRequiresCanary() || !s.demand.hasClientIDs() ||
		s.state.GetClusterVersion() < core.ClusterVersion5 || isPending(s.leader, (*controlv1.Entry).GetRequireCanary) {
		return
	}
	s.propose(proposal{entry: &controlv1.Entry{Operation: &controlv1.Entry_RequireCanary{RequireCanary: &controlv1.RequireCanary{RolloutId: rollout.GetId()}}}})
}

// isBakeOverdue reports whether a bake has no verdict although its time is over.
func (l *leader) isBakeOverdue(now clock.Instant) bool {
	return l.state.IsBakePending() && l.getBakeTimeLeft(l.state.GetBakingRollout(), now) == 0
}

// explainHold sets the state and reason of a copy of the incoming rollout. It requires State.IsRolloutHeld.
func (a assessment) explainHold(rollout *controlv1.Rollout) {
	switch review := a.bakeReview; {
	case rollout.GetPaused() != nil:
		rollout.Reason = fmt.Sprintf("paused by %s: `gulmora rollout resume` continues it", rollout.GetPaused().GetActor())
		if failure, hasFailed := a.findFailureBlocker(); hasFailed {
			rollout.Reason, rollout.BlockingSites = rollout.GetReason()+"; "+failure.reason, failure.sites
		}
	case a.isBakeOverdue(a.now) && review != nil && review.verdict.LacksEvidence:
		rollout.State = controlv1.RolloutState_ROLLOUT_STATE_STALLED
		rollout.Reason = fmt.Sprintf("the bake lacks evidence: %s. It continues until it has some, and rolls back at the deadline of %v. "+
			"`gulmora rollout promote` proceeds without evidence, and `gulmora rollout undo` rolls back now", review.evidence.GetDeficiency(), a.getDeadline(rollout))
	default:
		rollout.Reason = fmt.Sprintf("baking for %v", rollout.GetOptions().GetBake().AsDuration())
	}
}

func (l *leader) listRouterSamples(now clock.Instant) []bake.RouterSamples {
	var samples []bake.RouterSamples
	for _, site := range l.state.ListSites() {
		for _, router := range site.Routers {
			if view := l.findRunningView(router, now); view != nil {
				samples = append(samples, bake.RouterSamples{Site: core.SiteName(site.Name), Epochs: view.report.GetEpochSamples()})
			}
		}
	}
	return samples
}

// getBakeTimeLeft requires a rollout without a verdict. No step of a wall clock shortens the result.
func (l *leader) getBakeTimeLeft(rollout *controlv1.Rollout, now clock.Instant) time.Duration {
	bakeTime := rollout.GetOptions().GetBake().AsDuration()
	if rollout.GetBakeStarted() == nil {
		return bakeTime
	}
	return max(bakeTime-max(now.Sub(l.activationAppendedAt), l.loggedBakeTime.elapsed), 0)
}

// estimateBakeTime returns the part of the rollout's remaining time that bakes take.
func (a assessment) estimateBakeTime() time.Duration {
	switch {
	case a.rollout.GetRepeatsBake():
		return a.rollout.GetOptions().GetBake().AsDuration()
	case a.rollout.GetBakePassed() != nil || a.rollout.GetOptions().GetUrgent():
		return 0
	default:
		return a.getBakeTimeLeft(a.rollout, a.now)
	}
}

func (a assessment) getBakeEvidence() *controlv1.BakeEvidence {
	if review := a.bakeReview; review != nil && review.rolloutID == a.rollout.GetId() {
		return review.evidence
	}
	return a.rollout.GetBakeEvidence()
}
