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

// minWitnessCount is the size of the smallest set that tolerates the loss of a site.
const minWitnessCount = 3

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

func hasQuorum(fencing *controlv1.Fencing, matches func(*controlv1.WitnessMember) bool) bool {
	_, isQuorum := witness.FindSealEnd(fencing, func(member *controlv1.WitnessMember) (clock.Instant, bool) { return 0, matches(member) })
	return isQuorum
}

// hasQuorumOf reports whether the witnesses that match are a quorum. It is true for a fleet without witnesses.
func (l *leader) hasQuorumOf(matches func(*controlv1.WitnessMember) bool) bool {
	return hasQuorum(l.state.GetFencing(), matches)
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
	if s.state.HasWitnesses() && s.awaitsFirstReports(s.now) || CheckHistoryState(s.getHistoryState(s.now)) != nil {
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

// selectWitnesses returns the next set. A silent witness that no router of its site can replace
// stays, because it may be cut off only from the control group, unless the others would be no majority.
func (s step) selectWitnesses() []*controlv1.WitnessMember {
	var members []*controlv1.WitnessMember
	siteCount, isResponsive := 0, func(member *controlv1.WitnessMember) bool { return s.isResponsive(member, s.now) }
	for _, site := range s.state.ListSites() {
		routers := slices.DeleteFunc(slices.Clone(site.Routers), func(router string) bool { return !s.state.IsRouterInService(router) })
		siteCount += min(len(routers), 1)
		if member := s.selectSiteWitness(site, routers); member != nil {
			members = append(members, member)
		}
	}
	if !hasQuorum(&controlv1.Fencing{Witnesses: members}, isResponsive) {
		members = slices.DeleteFunc(members, func(member *controlv1.WitnessMember) bool { return !isResponsive(member) })
	}
	// During an upgrade, a first set of a few sites would make every rollout depend on those.
	isFirstSetTooSmall := !s.state.HasWitnesses() && 2*len(members) <= siteCount
	if len(members) < minWitnessCount || isFirstSetTooSmall || s.config.ExtensionLimit == 0 {
		return nil
	}
	slices.SortFunc(members, func(first, second *controlv1.WitnessMember) int {
		return cmp.Compare(first.GetName(), second.GetName())
	})
	return members
}

// selectSiteWitness returns one of routers, which are those of site that are in service, or nil.
func (s step) selectSiteWitness(site state.Site, routers []string) (selected *controlv1.WitnessMember) {
	for _, member := range s.state.GetFencing().GetWitnesses() {
		if member.GetSite() == site.Name && !member.GetIsRemoved() && slices.Contains(routers, member.GetName()) {
			selected = member
		}
	}
	if selected != nil && s.isResponsive(selected, s.now) {
		return selected
	}
	for _, router := range routers {
		if candidate := (&controlv1.WitnessMember{Name: router, Site: site.Name}); s.isResponsive(candidate, s.now) {
			return candidate
		}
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
