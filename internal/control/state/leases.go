package state

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// ListHolders returns the router incarnations whose expiry is not logged. A
// relinquished one remains until then, so that its delayed renewals are refused.
func (s *State) ListHolders() []*controlv1.Holder { return s.snapshot.GetHolders() }

// IsLive reports whether holder may still admit requests under its grants.
func IsLive(holder *controlv1.Holder) bool {
	return !holder.GetRenewal().GetRelinquished() && !holder.GetIsBlocked()
}

// CheckGrant returns why renewal gets no grant, or nil. The answer does not
// change while the entry that contains renewal applies, except by a release.
func (s *State) CheckGrant(renewal *controlv1.Renewal) error {
	registry := s.desired.GetRegistry()
	router := controlapi.FindMember(registry, renewal.GetRouter())
	switch {
	case s.IsRecovering():
		return errors.New("the control group is recovering from an override or a restore")
	case !hasRole(router, core.RoleRouter):
		return fmt.Errorf("router %q is not registered", renewal.GetRouter())
	case controlapi.IsDrained(registry, router):
		return fmt.Errorf("router %s or its site %s is drained", router.GetName(), router.GetSite())
	case s.IsSiteWithdrawn(router.GetSite()):
		return fmt.Errorf("site %s is withdrawn until the other sites have committed a rollout", router.GetSite())
	case controlapi.AreCohortsSplit(s.desired) && s.desired.GetClientIdsOnAnyKey() && renewal.GetClusterVersion() < core.ClusterVersion4:
		return fmt.Errorf("a rollout in waves is in progress, and router %s runs a binary that ignores client IDs on some API keys: upgrade it", router.GetName())
	case s.desired.GetClientIdFenceIndex() != 0 && renewal.GetClusterVersion() < core.ClusterVersion5:
		return fmt.Errorf("the routers are changing their rule for client IDs, and router %s runs a binary that would not wait for the others", router.GetName())
	case renewal.GetClusterVersion() < core.ClusterVersion4 && s.requiresKeyLimits():
		return fmt.Errorf("router %s runs a binary that ignores the priorities and stream limits of API keys: upgrade it", router.GetName())
	case renewal.GetClusterVersion() < core.ClusterVersion6 && len(s.ListKeyRegions()) > 0:
		return fmt.Errorf("router %s runs a binary that ignores the regions of API keys: upgrade it", router.GetName())
	case s.FindHolder(renewal.GetRouter(), renewal.GetIncarnation()).GetRenewal().GetRelinquished():
		return fmt.Errorf("incarnation %d of router %s has relinquished its lease", renewal.GetIncarnation(), router.GetName())
	default:
		return nil
	}
}

// FindHolder returns the holder for an incarnation of router, or nil.
func (s *State) FindHolder(router string, incarnation uint64) *controlv1.Holder {
	return find(s.ListHolders(), func(holder *controlv1.Holder) bool {
		return holder.GetRenewal().GetRouter() == router && holder.GetRenewal().GetIncarnation() == incarnation
	})
}

func (t transition) renewLeases(batch *controlv1.RenewLeases) {
	t.endClientIDFence()
	for _, renewal := range batch.GetRenewals() {
		if t.IsRecovering() {
			t.recordEpoch(renewal)
		} else {
			t.renewLease(renewal, batch)
		}
	}
	t.updateClientIDScope()
}

// renewLease also grants a duplicated or reordered request. That is safe,
// because the holder counts the grant from when it sent that request.
func (t transition) renewLease(renewal *controlv1.Renewal, batch *controlv1.RenewLeases) {
	holder := t.FindHolder(renewal.GetRouter(), renewal.GetIncarnation())
	if t.CheckGrant(renewal) == nil && !t.isRefusedByVersion3(renewal) {
		if holder == nil {
			holder = &controlv1.Holder{Renewal: renewal, Site: controlapi.FindMember(t.desired.GetRegistry(), renewal.GetRouter()).GetSite()}
			t.snapshot.Holders = append(t.snapshot.Holders, holder)
		}
		t.recordVoters(holder, renewal)
		t.readmitSites(holder.GetSite())
		holder.GrantIndex, holder.Epoch = t.index, t.desired.GetEpoch()
		earlierLifetime := holder.GetTtl().AsDuration()
		if bound := batch.GetEarlierGrantLifetime(); bound != nil {
			earlierLifetime = min(earlierLifetime, bound.AsDuration())
		}
		holder.Ttl = durationpb.New(max(batch.GetTtl().AsDuration(), earlierLifetime))
	}
	if holder == nil {
		return
	}
	if renewal.GetSequence() > holder.GetRenewal().GetSequence() {
		holder.Renewal = renewal
	}
	if t.IsPreviousEpochReleased(renewal) {
		holder.MustRelease = false
	}
	t.endSurrenderedLease(holder, renewal)
}

func (t transition) expireLease(expiry *controlv1.ExpireLease) error {
	holder := t.FindHolder(expiry.GetRouter(), expiry.GetIncarnation())
	if holder.GetGrantIndex() != expiry.GetGrantIndex() {
		return fmt.Errorf("grant %d of router %s is not its latest", expiry.GetGrantIndex(), expiry.GetRouter())
	}
	t.removeHolder(holder)
	return nil
}

func (t transition) removeHolder(holder *controlv1.Holder) {
	t.snapshot.Holders = slices.DeleteFunc(t.snapshot.Holders, func(other *controlv1.Holder) bool { return other == holder })
}

// GetLongestTTL bounds how long after now any outstanding grant can expire. A blocked
// holder counts, because its next grant lets it use the earlier ones for the previous epoch.
func (s *State) GetLongestTTL() time.Duration {
	var longest time.Duration
	for _, holder := range s.ListHolders() {
		if !holder.GetRenewal().GetRelinquished() {
			longest = max(longest, holder.GetTtl().AsDuration())
		}
	}
	return longest
}

// GetGrantableTTL returns the longest TTL that may be granted, or 0 if no limit is announced.
func (s *State) GetGrantableTTL() time.Duration { return s.snapshot.GetGrantableTtl().AsDuration() }

func (t transition) setTTLLimit(limit *controlv1.SetTtlLimit) {
	if limit.GetTtl().AsDuration() != t.desired.GetTtlLimit().GetTtl().AsDuration() {
		t.desired.TtlLimit = &controlv1.TtlLimit{Ttl: limit.GetTtl(), LogIndex: t.index}
		t.stampDesiredState()
	}
	if limit.GetGrantable() {
		t.snapshot.GrantableTtl = limit.GetTtl()
	}
}
