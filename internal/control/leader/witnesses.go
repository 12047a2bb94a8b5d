package leader

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease/witness"
)

const (
	// minWitnessSiteCount is the number of sites in the smallest set that tolerates the loss of one.
	minWitnessSiteCount = 3
	// preferredWitnessCount is the size of a set that tolerates the loss of any four routers. A fleet with fewer sites names several routers of each.
	preferredWitnessCount = 9
)

// witnessWeights has the weights of a site's witnesses, by their number. Every site has the same sum, so
// that whole sites count alike. Two have unequal weights, or one router of each site would be exactly half.
var witnessWeights = [...][]uint32{1: {9}, 2: {5, 4}, 3: {3, 3, 3}}

const quorumRemedy = "start them or repair their network; for a router that is stopped and will not return, run `gulmora node remove --stopped NAME`, " +
	"and for such a site `gulmora site drain SITE` and `gulmora site remove SITE`"

// advanceFencing keeps the seals, the witness set and the suspended sites up to date.
func (s step) advanceFencing(isScanDue bool) {
	if isScanDue || s.sealing.hasNewReply {
		s.sealing.hasNewReply = false
		s.updateSeals()
		s.proposeSealRecord()
		s.answerSealedCommands()
	}
	if !isScanDue || s.state.GetClusterVersion() < core.ClusterVersion6 {
		return
	}
	if s.hasSealQuorum(s.now) {
		s.sealing.quorumSeenAt = s.now
		s.proposeSuspensions()
	}
	if s.now.Sub(s.sealing.reviewedAt) >= reviewInterval {
		s.sealing.reviewedAt = s.now
		s.proposeExtensionLimit()
		s.proposeWitnesses()
	}
}

// isResponsive reports whether member is ready, and is expected to answer the next barrier.
func (l *leader) isResponsive(member *controlv1.WitnessMember, now clock.Instant) bool {
	_, isCounted := l.findWitnessReply(member)
	return isCounted && l.findRunningView(member.GetName(), now) != nil
}

// hasQuorumOf reports whether the witnesses that match are a quorum. It is true for a fleet without witnesses.
func (l *leader) hasQuorumOf(matches func(*controlv1.WitnessMember) bool) bool {
	return witness.HasQuorum(l.state.GetFencing(), matches)
}

// hasSealQuorum reports whether the next barrier is expected to be sealed.
func (l *leader) hasSealQuorum(now clock.Instant) bool {
	return l.hasQuorumOf(func(member *controlv1.WitnessMember) bool {
		return member.GetIsStopped() || l.isResponsive(member, now)
	})
}

// proposeExtensionLimit leaves a fleet that has never had enough witnesses without Fencing.
func (s step) proposeExtensionLimit() {
	fencing, ratio := s.state.GetFencing(), s.config.getRateRatio()
	isCurrent := fencing.GetExtensionLimit().AsDuration() == s.config.ExtensionLimit && fencing.GetClockRateRatio() == ratio
	if isCurrent || fencing == nil && len(s.selectWitnesses()) == 0 || isPending(s.leader, (*controlv1.Entry).GetSetExtensionLimit) {
		return
	}
	limit := &controlv1.SetExtensionLimit{ExtensionLimit: durationpb.New(s.config.ExtensionLimit), ClockRateRatio: ratio}
	s.appendToLog(proposal{entry: &controlv1.Entry{Operation: &controlv1.Entry_SetExtensionLimit{SetExtensionLimit: limit}}})
}

// proposeSuspensions ends the extensions of the sites without a holder, whose leases would otherwise have lapsed, and which
// can never pass the gate. They keep their extensions while the others could not commit anyway.
func (s step) proposeSuspensions() {
	if s.state.GetIncomingRollout() == nil || !s.state.HasWitnesses() || isPending(s.leader, (*controlv1.Entry).GetSuspendSites) {
		return
	}
	gate := s.state.EvaluateGate(0, (*controlv1.Holder).GetRenewal)
	if sites := slices.DeleteFunc(gate.ExtendedSites, s.state.IsSiteSuspended); len(sites) > 0 && gate.CoversFleet() {
		s.options.Logger.Warn("suspension proposed", "sites", sites)
		s.propose(proposal{entry: &controlv1.Entry{Operation: &controlv1.Entry_SuspendSites{SuspendSites: &controlv1.SuspendSites{Sites: sites}}}})
	}
}

func (s step) proposeWitnesses() {
	isWavePending := controlapi.IsWavePending(s.state.GetDesiredState()) || isPending(s.leader, (*controlv1.Entry).GetCommit)
	if isWavePending || !s.hasSealQuorum(s.now) || s.state.CheckWitnessChange() != nil || isPending(s.leader, (*controlv1.Entry).GetSetWitnesses) {
		return
	}
	// A witness that has not found this leader yet is not silent.
	if s.state.HasWitnesses() && s.awaitsFirstReports(s.now) || CheckHistoryState(s.getHistory(s.now).GetState()) != nil {
		return
	}
	selected := &controlv1.SetWitnesses{Witnesses: s.selectWitnesses()}
	if proto.Equal(selected, &controlv1.SetWitnesses{Witnesses: s.state.GetFencing().GetWitnesses()}) {
		return
	}
	clear(s.sealing.stoppedAt)
	s.options.Logger.Info("witnesses proposed", "witnesses", listWitnessNames(selected.GetWitnesses()))
	s.propose(proposal{entry: &controlv1.Entry{Operation: &controlv1.Entry_SetWitnesses{SetWitnesses: selected}}})
}

// selectWitnesses returns the next set. The silent witnesses of a site without a responsive router
// stay, because they may be cut off only from the control group, unless the others would be no majority.
func (s step) selectWitnesses() []*controlv1.WitnessMember {
	sites := slices.DeleteFunc(slices.Clone(s.state.ListSites()), func(site state.Site) bool { return !slices.ContainsFunc(site.Routers, s.state.IsRouterInService) })
	var members []*controlv1.WitnessMember
	for _, site := range sites {
		members = append(members, s.selectSiteWitnesses(site, min((preferredWitnessCount+len(sites)-1)/len(sites), len(witnessWeights)-1))...)
	}
	isResponsive := func(member *controlv1.WitnessMember) bool { return s.isResponsive(member, s.now) }
	if !witness.HasQuorum(&controlv1.Fencing{Witnesses: members}, isResponsive) {
		members = slices.DeleteFunc(members, func(member *controlv1.WitnessMember) bool { return !isResponsive(member) })
	}
	siteCount := len(slices.CompactFunc(slices.Clone(members), func(first, second *controlv1.WitnessMember) bool { return first.GetSite() == second.GetSite() }))
	// During an upgrade, a first set of a few sites would make every rollout depend on those.
	isFirstSetTooSmall := !s.state.HasWitnesses() && 2*siteCount <= len(sites)
	if siteCount < minWitnessSiteCount || isFirstSetTooSmall || s.config.ExtensionLimit == 0 {
		return nil
	}
	slices.SortFunc(members, func(first, second *controlv1.WitnessMember) int {
		return cmp.Compare(first.GetName(), second.GetName())
	})
	return members
}

// selectSiteWitnesses returns up to maxCount routers of site that are in service. It prefers the current witnesses, in the order of their weights.
func (s step) selectSiteWitnesses(site state.Site, maxCount int) []*controlv1.WitnessMember {
	currentWeights := map[string]uint32{}
	for _, member := range s.state.GetFencing().GetWitnesses() {
		if member.GetSite() == site.Name && !member.GetIsRemoved() {
			currentWeights[member.GetName()] = max(member.GetWeight(), 1)
		}
	}
	var responsive, silent []*controlv1.WitnessMember
	for _, router := range site.Routers {
		switch member := (&controlv1.WitnessMember{Name: router, Site: site.Name, Weight: currentWeights[router]}); {
		case !s.state.IsRouterInService(router):
		case s.isResponsive(member, s.now):
			responsive = append(responsive, member)
		case member.GetWeight() > 0:
			silent = append(silent, member)
		}
	}
	selected := responsive
	if len(selected) == 0 {
		selected = silent
	}
	slices.SortStableFunc(selected, func(first, second *controlv1.WitnessMember) int {
		return cmp.Compare(second.GetWeight(), first.GetWeight())
	})
	selected = selected[:min(len(selected), maxCount)]
	for index, weight := range witnessWeights[len(selected)] {
		selected[index].Weight = weight
	}
	return selected
}

func listWitnessNames(members []*controlv1.WitnessMember) (names []string) {
	for _, member := range members {
		names = append(names, member.GetName())
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// listUnresponsiveWitnesses returns the entries that the next seal is not expected to count.
func (l *leader) listUnresponsiveWitnesses(now clock.Instant) []*controlv1.WitnessMember {
	return slices.DeleteFunc(l.state.ListWitnesses(), func(member *controlv1.WitnessMember) bool {
		return member.GetIsStopped() || l.isResponsive(member, now)
	})
}

// newQuorumBlocker requires that hasSealQuorum is false.
func (l *leader) newQuorumBlocker(now clock.Instant) blocker {
	members := l.listUnresponsiveWitnesses(now)
	result := blocker{
		since:  max(l.sealing.quorumSeenAt, l.electedAt),
		reason: fmt.Sprintf("no majority of witnesses reaches the leader (missing: %s)", joinFirst(listWitnessNames(members), ", ")),
		remedy: quorumRemedy,
	}
	for _, member := range members {
		result.sites = append(result.sites, member.GetSite())
	}
	return result
}

// newExtensionBlocker never stalls: with a quorum, the suspension is sealed within one extension.
func (a assessment) newExtensionBlocker() blocker {
	return blocker{
		sites:  a.gate.ExtendedSites,
		since:  a.now,
		reason: fmt.Sprintf("waiting up to %v for the extended leases of %s to end", witness.MaxExtension, joinFirst(a.gate.ExtendedSites, ", ")),
		remedy: "repeat the command with a longer --deadline",
	}
}

// describeWitnesses returns nil for a state without Fencing.
func (l *leader) describeWitnesses(now clock.Instant) *controlv1.WitnessStatus {
	fencing := l.state.GetFencing()
	if fencing == nil {
		return nil
	}
	status := &controlv1.WitnessStatus{
		Witnesses:      listWitnessNames(l.state.ListWitnesses()),
		IsChanging:     l.state.IsWitnessSetChanging(),
		SuspendedSites: fencing.GetSuspendedSites(),
		ExtensionLimit: fencing.GetExtensionLimit(),
	}
	if !l.awaitsFirstReports(now) {
		status.UnresponsiveWitnesses, status.LacksQuorum = listWitnessNames(l.listUnresponsiveWitnesses(now)), !l.hasSealQuorum(now)
	}
	return status
}
