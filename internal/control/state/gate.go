package state

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// Gate is the input of the decision to commit a wave.
type Gate struct {
	// Sites are the sites with a live holder, sorted by name.
	Sites []SiteGate
	// ExtendedSites are the other sites in which a router may have an extension. They have no report, so each blocks the commit.
	ExtendedSites []string
	// LiveSlots and FleetSlots are the undrained slots of live sites and of all sites.
	LiveSlots, FleetSlots int64
	// AwaitsUpload means that the origins may not hold the version durably yet.
	AwaitsUpload bool
}

// SiteGate is one live site's part of a Gate.
type SiteGate struct {
	Site
	// Capacity is the best fresh report of a single router, or nil if there is none.
	Capacity *controlv1.SiteCapacity
}

// Passes reports whether the site has verified enough of its registered slots.
func (g SiteGate) Passes() bool {
	return g.Capacity != nil && controlapi.MeetsGate(g.Capacity.GetVerifiedSlots(), g.RegisteredSlots)
}

// IsSiteLive reports whether a router of the named site holds a lease.
func (g Gate) IsSiteLive(name string) bool {
	return slices.ContainsFunc(g.Sites, func(site SiteGate) bool { return site.Name == name })
}

// CoversFleet reports whether live sites hold at least half of the undrained slots.
func (g Gate) CoversFleet() bool { return g.LiveSlots > 0 && 2*g.LiveSlots >= g.FleetSlots }

// Passes reports whether a wave may commit.
func (g Gate) Passes() bool {
	return !g.AwaitsUpload && len(g.ExtendedSites) == 0 && g.CoversFleet() && !slices.ContainsFunc(g.Sites, func(site SiteGate) bool { return !site.Passes() })
}

// SelectSites returns the gate as it would be if only the sites that match were live.
func (g Gate) SelectSites(matches func(SiteGate) bool) Gate {
	selected := Gate{FleetSlots: g.FleetSlots, AwaitsUpload: g.AwaitsUpload}
	for _, site := range g.Sites {
		if matches(site) {
			selected.Sites = append(selected.Sites, site)
			selected.LiveSlots += site.UndrainedSlots
		}
	}
	return selected
}

// IsReportFresh reports whether the gate may use the capacity in renewal, which is from a router of site.
func (s *State) IsReportFresh(site string, renewal *controlv1.Renewal, oldestFreshIndex uint64) bool {
	// An older report describes an earlier rollout or other registered slots.
	oldestFreshIndex = max(oldestFreshIndex, s.GetStagingRollout().GetId(), s.getSiteChangeIndex(site))
	return renewal.GetSeenIndex() >= oldestFreshIndex && bytes.Equal(renewal.GetCapacity().GetDigest(), controlapi.GetIncomingVersion(s.desired).GetDigest())
}

// EvaluateGate reads each holder's report through getRenewal. A commit uses the
// logged reports. The leader predicts the result from reports that it has
// received, which saves waiting for them to commit.
func (s *State) EvaluateGate(oldestFreshIndex uint64, getRenewal func(*controlv1.Holder) *controlv1.Renewal) Gate {
	capacities, isLive := make([]*controlv1.SiteCapacity, len(s.sites)), make([]bool, len(s.sites))
	for _, holder := range s.ListHolders() {
		index, found := searchSites(s.sites, holder.GetSite())
		if !found || !IsLive(holder) {
			continue
		}
		isLive[index] = true
		renewal := getRenewal(holder)
		capacity := s.sites[index].getServingCapacity(renewal)
		if compareCapacities(capacity, capacities[index]) >= 0 && s.IsReportFresh(holder.GetSite(), renewal, oldestFreshIndex) {
			capacities[index] = capacity
		}
	}
	gate := Gate{AwaitsUpload: s.GetIncomingRollout().GetUpload() != nil}
	for index, site := range s.sites {
		gate.FleetSlots += site.UndrainedSlots
		if isLive[index] {
			gate.Sites = append(gate.Sites, SiteGate{Site: site, Capacity: capacities[index]})
			gate.LiveSlots += site.UndrainedSlots
		} else if s.mayHaveExtension(site.Name) {
			gate.ExtendedSites = append(gate.ExtendedSites, site.Name)
		}
	}
	return gate
}

// compareCapacities orders reports by their verified slots. The ready slots, which no entry's result depends on, break ties.
func compareCapacities(first, second *controlv1.SiteCapacity) int {
	return cmp.Or(cmp.Compare(first.GetVerifiedSlots(), second.GetVerifiedSlots()), cmp.Compare(first.GetReadySlots(), second.GetReadySlots()))
}

// getSiteChangeIndex returns the index before which a report of site may describe other registered slots.
func (s *State) getSiteChangeIndex(site string) uint64 {
	return cmp.Or(s.snapshot.GetSiteChangeIndexes()[site], s.desired.GetRegistry().GetLogIndex())
}

// recordSiteChanges keeps the reports of the sites that edited does not change valid, so that a series
// of other edits cannot block every commit. It must run before edited replaces the registry.
func (t transition) recordSiteChanges(edited *controlv1.Registry) {
	if t.GetClusterVersion() < core.ClusterVersion5 {
		return
	}
	registry, indexes := t.desired.GetRegistry(), map[string]uint64{}
	members := groupMembersBySite(registry)
	for site, editedMembers := range groupMembersBySite(edited) {
		indexes[site] = t.index
		isDrainUnchanged := slices.Contains(registry.GetDrainedSites(), site) == slices.Contains(edited.GetDrainedSites(), site)
		if isDrainUnchanged && slices.EqualFunc(members[site], editedMembers, func(first, second *controlv1.Member) bool { return proto.Equal(first, second) }) {
			indexes[site] = t.getSiteChangeIndex(site)
		}
	}
	t.snapshot.SiteChangeIndexes = indexes
}

func groupMembersBySite(registry *controlv1.Registry) map[string][]*controlv1.Member {
	members := map[string][]*controlv1.Member{}
	for _, member := range registry.GetMembers() {
		members[member.GetSite()] = append(members[member.GetSite()], member)
	}
	return members
}

func (g Gate) listShares() []*controlv1.SiteShare {
	shares := make([]*controlv1.SiteShare, len(g.Sites))
	for index, site := range g.Sites {
		shares[index] = &controlv1.SiteShare{Site: site.Name, VerifiedSlots: site.Capacity.GetVerifiedSlots(), RegisteredSlots: site.RegisteredSlots}
	}
	return shares
}

// FindSite returns the named site, or a zero value.
func (s *State) FindSite(name string) Site {
	if index, found := searchSites(s.sites, name); found {
		return s.sites[index]
	}
	return Site{}
}
