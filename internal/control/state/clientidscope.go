package state

import (
	"cmp"
	"slices"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// updateClientIDScope makes all routers that hold a lease select cohorts by one rule. A change of
// the rule moves clients between cohorts, so it needs one epoch for all cohorts, or a fence.
func (t transition) updateClientIDScope() {
	if t.IsRecovering() && t.GetClusterVersion() >= core.ClusterVersion5 {
		return // No router holds a lease, so finishRecovery decides by their reports.
	}
	isSupported := t.RequireRouterVersion(core.ClusterVersion4, "a client ID on any key") == nil
	switch {
	case isSupported == t.desired.GetClientIdsOnAnyKey():
		return
	case !controlapi.AreCohortsSplit(t.desired):
	case isSupported && t.canFenceClientIDs():
		t.desired.ClientIdFenceIndex = t.index
	default:
		return
	}
	t.desired.ClientIdsOnAnyKey = isSupported
	t.stampDesiredState()
}

// canFenceClientIDs reports whether requests can leave the default cohort between waves, without any falling to a lower epoch.
func (t transition) canFenceClientIDs() bool {
	if t.RequireRouterVersion(core.ClusterVersion5, "a fence for client IDs") != nil || controlapi.IsWavePending(t.desired) {
		return false
	}
	lowest := slices.MinFunc(t.desired.GetLaggingGroups(), func(a, b *controlv1.CohortGroup) int { return cmp.Compare(a.GetEpoch(), b.GetEpoch()) })
	return core.DecodeCohortSet(lowest.GetCohorts()).Contains(core.DefaultCohort)
}

// endClientIDFence must precede an entry's renewals, because it changes the result of CheckGrant.
func (t transition) endClientIDFence() {
	fenceIndex := t.desired.GetClientIdFenceIndex()
	hasEarlierRule := func(holder *controlv1.Holder) bool {
		return IsLive(holder) && holder.GetRenewal().GetSeenIndex() < fenceIndex
	}
	if fenceIndex != 0 && !t.IsRecovering() && !slices.ContainsFunc(t.ListHolders(), hasEarlierRule) {
		t.desired.ClientIdFenceIndex = 0
		t.stampDesiredState()
	}
}
