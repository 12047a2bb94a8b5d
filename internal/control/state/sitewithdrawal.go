package state

import (
	"fmt"
	"slices"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// IsSiteWithdrawn reports whether the routers of the named site get no grants, so that a wave can commit without it.
func (s *State) IsSiteWithdrawn(site string) bool {
	return slices.Contains(s.desired.GetWithdrawnSites(), site)
}

// MayWithdrawSites reports whether an operator has permitted the incoming rollout to withdraw sites.
func (s *State) MayWithdrawSites() bool {
	rollout := s.GetIncomingRollout()
	options := rollout.GetOptions()
	return s.GetClusterVersion() >= core.ClusterVersion6 && (options.GetWithdrawSites() || options.GetUrgent() && IsRollback(rollout))
}

// setWithdrawnSites always accepts a readmission. It rejects a withdrawal that follows the end of its rollout in the log.
func (t transition) setWithdrawnSites(change *controlv1.SetWithdrawnSites) error {
	rollout := t.GetIncomingRollout()
	addedSites := slices.DeleteFunc(slices.Clone(change.GetSites()), t.IsSiteWithdrawn)
	if len(addedSites) > 0 && (rollout.GetId() != change.GetRolloutId() || !t.MayWithdrawSites()) {
		return fmt.Errorf("rollout %d is not in progress with withdraw_sites, so it cannot withdraw %v", change.GetRolloutId(), addedSites)
	}
	for _, site := range addedSites {
		rollout.WithdrawnSites = insertSorted(rollout.GetWithdrawnSites(), site)
	}
	t.desired.WithdrawnSites = change.GetSites()
	t.stampDesiredState()
	return nil
}

// endSurrenderedLease removes holder before its expiry, if renewal shows that its router uses none of its grants.
func (t transition) endSurrenderedLease(holder *controlv1.Holder, renewal *controlv1.Renewal) {
	if t.IsSiteWithdrawn(holder.GetSite()) && IsLive(holder) && holder.GetGrantIndex() < renewal.GetSurrenderIndex() {
		t.removeHolder(holder)
	}
}
