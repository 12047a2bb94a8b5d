package leader

import (
	"fmt"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	// withdrawalTimeout is how long a site may block the gate without progress before it is withdrawn.
	withdrawalTimeout = 3 * time.Second
	// readmissionDelay follows the activation of a wave. A client or a health check that probes once a second
	// then sees that the site was not live at the commit, which is all that shows promise 4 from outside.
	readmissionDelay = 2 * time.Second
	// maxWithdrawalUtilization is the share of the other sites' slots that the load may need. Sites
	// return only above 100%, so that the noise of the load does not withdraw and readmit them in turn.
	maxWithdrawalUtilization = 0.95
)

// gateProgress records when a site last came closer to passing the gate. It keeps maxima, as rolloutProgress does.
type gateProgress struct {
	// advancedAt is also the last time at which the site passed the gate, or most of the fleet did not.
	advancedAt                 clock.Instant
	verifiedSlots, stagedBytes int64
}

// advanceWithdrawals withdraws the sites that block the gate, if the operator has permitted it, and readmits them.
// It decides from the log and the latest reports, so a new leader continues where the last one stopped.
func (s step) advanceWithdrawals() {
	withdrawnSites := s.state.GetDesiredState().GetWithdrawnSites()
	if len(withdrawnSites) == 0 && s.state.GetIncomingRollout() == nil || isPending(s.leader, (*controlv1.Entry).GetSetWithdrawnSites) {
		return
	}
	a := s.assessRollout(s.now)
	a.recordGateProgress()
	selectedSites := a.selectWithdrawnSites()
	if slices.Equal(selectedSites, withdrawnSites) {
		return
	}
	s.options.Logger.Warn("withdrawn sites proposed", "sites", selectedSites, "previous_sites", withdrawnSites)
	change := &controlv1.SetWithdrawnSites{RolloutId: a.rollout.GetId(), Sites: selectedSites}
	s.propose(proposal{entry: &controlv1.Entry{Operation: &controlv1.Entry_SetWithdrawnSites{SetWithdrawnSites: change}}})
}

// recordGateProgress ignores stale reports, and the loads of workers that count already, because neither lets a site pass.
func (a assessment) recordGateProgress() {
	// After a cause that delays every site, such as a pause of the leader, the last ones to report are not at fault.
	isFleetBlocked := !a.gate.SelectSites(state.SiteGate.Passes).CoversFleet()
	for _, site := range a.gate.Sites {
		progress := &a.getSiteProgress(site.Name).gate
		if progress.advancedAt == 0 || site.Passes() || isFleetBlocked {
			*progress = gateProgress{advancedAt: a.now}
		}
		if site.Capacity == nil || site.Passes() || isFleetBlocked {
			continue
		}
		var stagedBytes int64
		for _, worker := range a.listSiteWorkers(site.Site, a.now) {
			stagedBytes += worker.newest.GetStagedBytes()
		}
		if verifiedSlots := site.Capacity.GetVerifiedSlots(); verifiedSlots > progress.verifiedSlots || stagedBytes > progress.stagedBytes {
			*progress = gateProgress{a.now, max(verifiedSlots, progress.verifiedSlots), max(stagedBytes, progress.stagedBytes)}
		}
	}
}

// selectWithdrawnSites returns the next value of DesiredState.WithdrawnSites.
func (a assessment) selectWithdrawnSites() []string {
	desired := a.state.GetDesiredState()
	isWaveRecent := controlapi.IsWavePending(desired) || isPending(a.leader, (*controlv1.Entry).GetCommit) || a.now.Sub(a.activationAppendedAt) < readmissionDelay
	switch {
	case isWaveRecent:
		return desired.GetWithdrawnSites()
	case !a.state.MayWithdrawSites() || a.state.CheckWave() != nil:
		return nil // No wave is due, for example during a bake or a pause.
	case a.awaitsFirstReports(a.now):
		return desired.GetWithdrawnSites()
	}
	var keptSites []string
	for _, site := range a.state.ListSites() {
		if a.state.IsSiteWithdrawn(site.Name) && !a.hasRecovered(site) {
			keptSites = append(keptSites, site.Name)
		}
	}
	if len(keptSites) > 0 && a.areSitesNeeded(keptSites) {
		return nil
	}
	if stuckSites := a.listStuckSites(); len(stuckSites) > 0 && a.explainRefusedWithdrawal() == "" {
		keptSites = slices.Compact(slices.Sorted(slices.Values(append(keptSites, stuckSites...))))
	}
	return keptSites
}

// hasRecovered reports whether a withdrawn site would pass the gate. Its return before the first
// commit could block that again, so until then it counts only if the rollout has stalled anyway.
func (a assessment) hasRecovered(site state.Site) bool {
	view := a.getSiteView(site, a.now)
	return (a.rollout.GetEpoch() != 0 || a.progress.isStalled) && a.state.IsReportFresh(site.Name, view.renewal, a.getOldestFreshIndex(a.now)) &&
		controlapi.MeetsGate(view.renewal.GetCapacity().GetVerifiedSlots(), site.RegisteredSlots)
}

// areSitesNeeded reports whether the other live sites cannot commit, or are overloaded while the rollout stalls.
func (a assessment) areSitesNeeded(withdrawnSites []string) bool {
	remaining := a.gate.SelectSites(func(site state.SiteGate) bool { return !slices.Contains(withdrawnSites, site.Name) })
	return !remaining.CoversFleet() || a.progress.isStalled && (a.estimateStreamCount() > a.sumRunningSlots(remaining) || a.explainRegionalOverload(remaining, 1) != "")
}

// listStuckSites returns the sites that block the gate and make no progress. It is empty while
// another site still stages the version, because a withdrawal would not yet let the wave commit.
func (a assessment) listStuckSites() (names []string) {
	for _, site := range a.gate.Sites {
		switch {
		case site.Passes() || a.state.IsSiteWithdrawn(site.Name):
		case a.now.Sub(a.getSiteProgress(site.Name).gate.advancedAt) >= withdrawalTimeout+a.forecastGateLoad(site):
			names = append(names, site.Name)
		case site.Capacity != nil:
			return nil
		}
	}
	return names
}

// forecastGateLoad returns the duration of the loads after which site passes the gate, or 0. A load shows no progress until it ends.
func (a assessment) forecastGateLoad(site state.SiteGate) (duration time.Duration) {
	if site.Capacity == nil || !controlapi.MeetsGate(site.Capacity.GetVerifiedSlots()+a.sumLoadingSlots(site.Site), site.RegisteredSlots) {
		return 0
	}
	for _, worker := range a.listSiteWorkers(site.Site, a.now) {
		duration = max(duration, worker.newest.GetLoadForecast().GetDuration().AsDuration())
	}
	return duration
}

// explainRefusedWithdrawal returns why the sites that pass the gate cannot serve alone, or "".
func (a assessment) explainRefusedWithdrawal() string {
	remaining := a.gate.SelectSites(func(site state.SiteGate) bool { return site.Passes() && !a.state.IsSiteWithdrawn(site.Name) })
	if !remaining.CoversFleet() {
		return fmt.Sprintf("the sites that pass the gate hold %d of the fleet's %d undrained slots, and a commit needs half", remaining.LiveSlots, remaining.FleetSlots)
	}
	if streamCount, slotCount := a.estimateStreamCount(), a.sumRunningSlots(remaining); streamCount > maxWithdrawalUtilization*slotCount {
		return fmt.Sprintf("the sites that pass the gate have %.0f running slots for %.0f open streams", slotCount, streamCount)
	}
	return a.explainRegionalOverload(remaining, maxWithdrawalUtilization)
}

// estimateStreamCount returns the slots that all clients need.
func (a assessment) estimateStreamCount() float64 {
	return a.discountStreamCount(a.demand.getStreamCount())
}

// discountStreamCount returns the slots that the clients of streamCount open requests need. A version that hangs or is slow overstates that.
func (a assessment) discountStreamCount(streamCount float64) float64 {
	switch outgoing := a.reviewOutgoing(); {
	case outgoing.IsHung:
		return 0
	case outgoing.HasSlowTokens && state.IsRollback(a.rollout):
		return streamCount / max(outgoing.Slowdown, 1)
	default:
		return streamCount
	}
}

func (a assessment) sumRunningSlots(gate state.Gate) (slotCount float64) {
	for _, site := range gate.Sites {
		if !site.IsDrained {
			slotCount += float64(a.getSiteView(site.Site, a.now).renewal.GetCapacity().GetRunningSlots())
		}
	}
	return slotCount
}

// describeSiteRemoval returns how the operator lets the other sites commit without the named one, which blocks the gate.
func (a assessment) describeSiteRemoval(site string) string {
	drain := fmt.Sprintf("`gulmora site drain %s` takes the site out of service", site)
	switch refusal := a.explainRefusedWithdrawal(); {
	case refusal != "":
		return "--withdraw-sites withdraws no site while " + refusal + "; " + drain
	case a.state.MayWithdrawSites():
		return "it is withdrawn once the other sites have staged the version and a wave is due; " + drain
	case a.rollout.GetOptions().GetStageOnly():
		return "`gulmora rollout promote --withdraw-sites` commits without the site; " + drain
	default:
		return "`gulmora rollout promote --withdraw-sites` withdraws the site until the others have committed; " + drain
	}
}

// forgetSurrenderedGrants deletes the grant times of the holders that batch has removed.
func (c *Coordinator) forgetSurrenderedGrants(batch *controlv1.RenewLeases) {
	for _, renewal := range batch.GetRenewals() {
		if renewal.GetSurrenderIndex() != 0 && c.state.FindHolder(renewal.GetRouter(), renewal.GetIncarnation()) == nil {
			delete(c.grantAppendedAt, holderKey{renewal.GetRouter(), renewal.GetIncarnation()})
		}
	}
}
