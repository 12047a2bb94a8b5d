package leader

import (
	"slices"

	"github.com/gulmora/gulmora/internal/bake"
	"github.com/gulmora/gulmora/internal/control/planner"
	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
)

// overloadRefusalShare is the share of refused requests from which a rollback no longer stalls in order to avoid refusals.
const overloadRefusalShare = 0.1

// outgoingReview is how the version that the incoming rollout replaces treats its clients. The requests
// of a version that hangs or is slow stay open, and would otherwise count as load that it must keep its workers for.
type outgoingReview struct {
	bake.Condition
	reviewedAt clock.Instant
	// refusedShare is the share of the recent requests that got no slot.
	refusedShare float64
}

// reviewOutgoing returns a review that is at most bakeReviewInterval old.
func (a assessment) reviewOutgoing() outgoingReview {
	review := &a.progress.outgoing
	if a.rollout == nil || review.reviewedAt != 0 && a.now.Sub(review.reviewedAt) < bakeReviewInterval {
		return *review
	}
	desired, samples := a.state.GetDesiredState(), a.listRouterSamples(a.now)
	outgoingEpoch, otherEpoch := desired.GetEpoch(), desired.GetPreviousEpoch()
	if a.rollout.GetEpoch() != 0 {
		outgoingEpoch, otherEpoch = otherEpoch, outgoingEpoch
	}
	*review = outgoingReview{reviewedAt: a.now, refusedShare: a.demand.refusedShare}
	// Outside a bake, only the routers that see such a version send samples. A few of them show a fault of their sites.
	samples = slices.DeleteFunc(samples, func(router bake.RouterSamples) bool { return len(router.Epochs) == 0 })
	if 2*len(samples) >= a.demand.busyRouterCount {
		review.Condition = bake.AssessCondition(samples, core.Epoch(outgoingEpoch), core.Epoch(otherEpoch))
	}
	if a.rollout.GetEpoch() != 0 && !state.IsRollback(a.rollout) {
		review.Slowdown = 0 // The old version is not at fault for a faster successor.
	}
	return *review
}

// applyToPolicy lets a plan refuse requests only if they already fail.
func (r outgoingReview) applyToPolicy(policy *planner.Policy) {
	isOverloaded := r.refusedShare >= overloadRefusalShare
	policy.MustShed = r.refusedShare > 0 && r.IsHung || isOverloaded && (r.Slowdown > 0 || r.LacksAnswers)
	policy.IsOutgoingHung = r.IsHung
	policy.AcceptsShedding = policy.AcceptsShedding || r.IsHung || isOverloaded && policy.IsRollback
	if policy.IsRollback {
		policy.Slowdown, policy.HasSlowTokens, policy.FirstTokenDuration = r.Slowdown, r.HasSlowTokens, r.FirstTokenDuration
	}
}
