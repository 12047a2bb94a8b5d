package leader

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// maxListedCount is how many sites, workers or routers a reason spells out.
const maxListedCount = 3

// blocker is one cause for which the next wave does not commit.
type blocker struct {
	sites []string
	// since is the time of the last progress toward removing the cause.
	since  clock.Instant
	reason string
	// remedy names the workers and the operator's commands. It is shown after a stall or the deadline.
	remedy string
}

// describeRollout returns a copy of the incoming rollout with its state, progress, reason and blocking sites.
func (a assessment) describeRollout() *controlv1.Rollout {
	rollout := proto.CloneOf(a.rollout)
	rollout.Progress = a.estimateProgress()
	var blockers []blocker
	switch desired := a.state.GetDesiredState(); {
	case rollout.GetEpoch() != 0 && controlapi.IsWavePending(desired):
		a.explainCutover(rollout, a.now)
		return rollout
	case a.state.IsRolloutHeld():
		a.explainHold(rollout)
		return rollout
	case !a.hasSealQuorum(a.now):
		blockers = append([]blocker{a.newQuorumBlocker(a.now)}, a.listGateBlockers()...)
	case a.progress.retries.probeWorker != "":
		blockers = []blocker{a.newRetryBlocker()}
	case !a.gate.Passes():
		blockers = a.listGateBlockers()
	case a.getPlan().Preparation.IsRunning():
		blockers = []blocker{a.newPreparationBlocker()}
	case rollout.GetOptions().GetStageOnly():
		if blockers = a.listPreviewBlockers(); len(blockers) == 0 {
			rollout.Staged, rollout.Reason = true, "staged: `gulmora rollout promote` commits it"
			return rollout
		}
	case controlapi.IsWavePending(desired):
		rollout.Reason = fmt.Sprintf("waiting for epoch %d to become active", desired.GetEpoch())
		return rollout
	default:
		blockers = a.listCapacityBlockers()
	}
	isRecent := func(blocker blocker) bool { return a.now.Sub(blocker.since) < a.config.StallTimeout }
	if stalled := slices.DeleteFunc(slices.Clone(blockers), isRecent); len(stalled) > 0 {
		rollout.State, blockers = controlv1.RolloutState_ROLLOUT_STATE_STALLED, stalled
	}
	reasons := make([]string, len(blockers))
	for index, blocker := range blockers {
		rollout.BlockingSites = append(rollout.BlockingSites, blocker.sites...)
		reasons[index] = blocker.reason
		if !isRecent(blocker) || a.hasDeadlinePassed() {
			reasons[index] += ": " + blocker.remedy
		}
	}
	slices.Sort(rollout.BlockingSites)
	rollout.Reason, rollout.BlockingSites = joinFirst(reasons, "; "), slices.Compact(rollout.BlockingSites)
	// Workers that hold two versions count toward the gate only after the confirmation.
	if !a.gate.Passes() && a.getPlan().AwaitsConfirmation {
		rollout.Reason = a.describeConfirmation() + "; " + rollout.GetReason()
	}
	return rollout
}

func (a assessment) listGateBlockers() []blocker {
	var blockers []blocker
	if !a.gate.CoversFleet() {
		blockers = append(blockers, blocker{
			sites:  a.listLapsedSites(),
			since:  a.progress.coveredAt,
			reason: fmt.Sprintf("live sites hold %d of the fleet's %d undrained slots, and a commit needs half", a.gate.LiveSlots, a.gate.FleetSlots),
			remedy: "restore the other sites, or run `gulmora site drain SITE` for those that stay down",
		})
	}
	for _, site := range a.gate.Sites {
		if !site.Passes() {
			blockers = append(blockers, a.newSiteBlocker(site))
		}
	}
	if len(a.gate.ExtendedSites) > 0 && a.gate.CoversFleet() && a.hasSealQuorum(a.now) {
		blockers = append(blockers, a.newExtensionBlocker())
	}
	return blockers
}

// listLapsedSites returns the sites that have undrained workers and no lease.
func (a assessment) listLapsedSites() []string {
	var names []string
	for _, site := range a.state.ListSites() {
		if site.UndrainedSlots > 0 && !a.gate.IsSiteLive(site.Name) {
			names = append(names, site.Name)
		}
	}
	return names
}

func (a assessment) newSiteBlocker(site state.SiteGate) blocker {
	result := blocker{sites: []string{site.Name}, since: a.getSiteProgress(site.Name).advancedAt}
	if a.state.IsSiteWithdrawn(site.Name) {
		result.since, result.reason = a.now, fmt.Sprintf("%s is withdrawn, and its leases end within %v", site.Name, a.state.GetLongestTTL())
		result.remedy = "repeat the command with a longer --deadline"
		return result
	}
	divergences := a.getHistory(a.now).IndexDivergences()
	for _, router := range site.Routers {
		if err := divergences[router]; err != nil {
			result.reason, result.remedy = fmt.Sprintf("router %s %v", router, err), divergenceRemedy
			return result
		}
	}
	if site.Capacity == nil {
		result.reason = fmt.Sprintf("%s holds a lease but has no fresh report", site.Name)
		result.remedy = "check its routers' links to the control nodes and those nodes' disks; " + a.describeSiteRemoval(site.Name)
		return result
	}
	result.reason = fmt.Sprintf("%s has verified %d of %d slots, below %d%%", site.Name, site.Capacity.GetVerifiedSlots(), site.RegisteredSlots, controlapi.GatePercent)
	if loadingSlots := a.sumLoadingSlots(site.Site); controlapi.MeetsGate(site.Capacity.GetVerifiedSlots()+loadingSlots, site.RegisteredSlots) {
		result.since = result.since.Add(reloadStallTimeout)
		result.reason += fmt.Sprintf(", and %d more are draining or loading", loadingSlots)
	}
	descriptions, remedies := a.diagnoseWorkers(site.Site)
	result.remedy = fmt.Sprintf("%s: %s; %s", joinFirst(descriptions, ", "), strings.Join(remedies, "; "), a.describeSiteRemoval(site.Name))
	return result
}

// sumLoadingSlots returns the slots that count toward the gate once their engines have loaded.
func (a assessment) sumLoadingSlots(site state.Site) int64 {
	digest := controlapi.GetIncomingVersion(a.state.GetDesiredState()).GetDigest()
	var slotCount int64
	for _, worker := range a.listSiteWorkers(site, a.now) {
		if controlapi.HasCompleteCopy(controlapi.FindWorkerVersion(worker.report, digest)) && !controlapi.CountsTowardGate(worker.report, digest) && !worker.member.GetDrained() {
			slotCount += controlapi.GetGateSlots(worker.member)
		}
	}
	return slotCount
}

// diagnoseWorkers describes each of site's workers that does not count toward
// the gate, and lists the distinct remedies.
func (a assessment) diagnoseWorkers(site state.Site) (descriptions, remedies []string) {
	reports := indexReports(a.listSiteWorkers(site, a.now))
	target := controlapi.GetIncomingVersion(a.state.GetDesiredState())
	for _, member := range a.getRegistry().GetMembers() {
		if member.GetSite() != site.Name || member.GetRole() != string(core.RoleWorker) || member.GetReference() {
			continue
		}
		if problem, remedy := diagnoseWorker(member, reports[member.GetName()], target); problem != "" {
			descriptions, remedies = append(descriptions, member.GetName()+" "+problem), append(remedies, remedy)
		}
	}
	slices.Sort(remedies)
	return descriptions, slices.Compact(remedies)
}

func diagnoseWorker(member *controlv1.Member, report *controlv1.WorkerReport, target *controlv1.Version) (problem, remedy string) {
	version := controlapi.FindWorkerVersion(report, target.GetDigest())
	var reportedError string
	if version.GetError() != "" {
		reportedError = fmt.Sprintf("reports %.300q", version.GetError())
	}
	switch {
	case member.GetDrained():
		return "is drained", "run `gulmora node undrain NAME` or `gulmora node remove NAME` for drained workers"
	case report == nil:
		return "is unreachable", "start the unreachable workers, or run `gulmora node remove NAME` for any that will not return"
	case controlapi.CountsTowardGate(report, target.GetDigest()):
		return "", ""
	case controlapi.HasCompleteCopy(version):
		return cmp.Or(reportedError, "has not loaded it"), "wait for older streams to end and the engines to load"
	case reportedError != "":
		return reportedError, "fix the reported errors, or run `gulmora rollout abort` if the version is at fault"
	case report.GetDiskError() != "":
		return fmt.Sprintf("reports %.300q", report.GetDiskError()), "free space on the workers' disks, or repair them"
	case len(version.GetUnavailableChunks()) > 0:
		return fmt.Sprintf("has no source for chunks %v", version.GetUnavailableChunks()),
			fmt.Sprintf("check that an origin is reachable, and repeat `gulmora model push DIR --name %s`", target.GetName())
	default:
		return fmt.Sprintf("has %d of %d bytes", version.GetStagedBytes(), target.GetSizeBytes()), "check the origins and the site's links"
	}
}

// joinFirst joins the first maxListedCount items, and counts the rest.
func joinFirst(items []string, separator string) string {
	if len(items) <= maxListedCount {
		return strings.Join(items, separator)
	}
	return fmt.Sprintf("%s%sand %d more", strings.Join(items[:maxListedCount], separator), separator, len(items)-maxListedCount)
}
