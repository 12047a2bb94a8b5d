package leader

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/control/swapcheck"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func (s step) proposeSwapUpdate() {
	if s.awaitsFirstReports(s.now) && s.state.GetDesiredState().GetEpoch() != 0 || isPending(s.leader, (*controlv1.Entry).GetUpdateReferences) {
		return
	}
	update := s.swapJob.ComputeUpdate(s.measureSwapFleet(s.now), s.now)
	if update == nil || s.state.GetClusterVersion() < core.ClusterVersion6 {
		return
	}
	s.logReferenceUpdate(update)
	s.propose(proposal{entry: &controlv1.Entry{Operation: &controlv1.Entry_UpdateReferences{UpdateReferences: update}}})
}

func (s step) logReferenceUpdate(update *controlv1.UpdateReferences) {
	desired := s.state.GetDesiredState()
	for _, name := range slices.Sorted(maps.Keys(update.GetRoles())) {
		s.options.Logger.Info("reference role proposed", "worker", name, "is_reference", update.GetRoles()[name])
	}
	for _, record := range update.GetRecords() {
		logger, stored := s.options.Logger.With("platform", record.GetScope().GetPlatform()), controlapi.FindScopeRecord(desired, record.GetScope())
		if record.GetBanReason() != stored.GetBanReason() {
			logger.Error("swap ban proposed", "reason", record.GetBanReason())
		}
		for _, failure := range record.GetReferenceFailures()[len(stored.GetReferenceFailures()):] {
			logger.Warn("reference engine failed", "worker", failure.GetWorker(), "reason", failure.GetReason())
		}
		for _, version := range record.GetVersions() {
			if !proto.Equal(version, controlapi.FindVersionRecord(stored, version.GetDigest())) {
				logger.Info("reference proposed", "digest", fmt.Sprintf("%.6x", version.GetDigest()), "is_agreed", version.GetIsAgreed(),
					"witnesses", formatWitnesses(version), "fresh_start_count", len(version.GetFreshStarts()), "ban_reason", version.GetBanReason())
			}
		}
	}
}

func formatWitnesses(version *controlv1.VersionRecord) string {
	var witnesses []string
	for _, consensus := range version.GetAccepted() {
		for _, witness := range consensus.GetWitnesses() {
			witnesses = append(witnesses, witness.GetWorker()+":"+controlapi.FormatEnum(witness.GetKind()))
		}
	}
	return strings.Join(witnesses, " ")
}

func (l *leader) measureSwapFleet(now clock.Instant) swapcheck.Fleet {
	desired := l.state.GetDesiredState()
	fleet := swapcheck.Fleet{Desired: desired, IsRollingOut: l.state.GetIncomingRollout() != nil || len(desired.GetAssignments()) > 0}
	fleet.HasCutoverQueue = l.demand.cutoverQueue.isRecent(now)
	fleet.Workers = make([]swapcheck.Worker, 0, len(desired.GetRegistry().GetMembers()))
	var occupiedSlots float64
	for _, site := range l.state.ListSites() {
		occupiedSlots += float64(controlapi.CountOccupiedSlots(l.getSiteView(site, now).report))
		// A drained router still reports its site's workers, but sends them no requests.
		isReachable := slices.ContainsFunc(site.Routers, func(router string) bool {
			return !controlapi.FindMember(desired.GetRegistry(), router).GetDrained() && l.findRunningView(router, now) != nil
		})
		for _, reported := range l.listSiteWorkers(site, now) {
			worker := swapcheck.Worker{Member: reported.member, Report: reported.report, Region: site.Regions.GetRegion()}
			if isReachable && !controlapi.IsDrained(desired.GetRegistry(), reported.member) {
				worker.Slots = float64(reported.member.GetSlots())
			}
			fleet.Workers = append(fleet.Workers, worker)
		}
	}
	fleet.StreamCount, fleet.SlackShare = max(l.demand.SumDemand(core.GetAllCohorts()).GetStreamCount(), occupiedSlots), l.config.CapacitySlack
	fleet.RiseShare = l.demand.SumDemand(core.GetAllCohorts()).GetRiseShare()
	fleet.RegionalStreamCounts = map[core.RegionName]float64{}
	for region, demand := range l.demand.regions {
		fleet.RegionalStreamCounts[region] = demand.getStreamCount()
	}
	return fleet
}

// findNextLoad returns how worker loads the incoming version or, without one, the next release. It may be nil.
func (l *leader) findNextLoad(worker *controlv1.WorkerReport) *controlv1.LoadForecast {
	if l.state.GetIncomingRollout() == nil {
		return worker.GetNextLoad()
	}
	return controlapi.FindWorkerVersion(worker, controlapi.GetIncomingVersion(l.state.GetDesiredState()).GetDigest()).GetLoadForecast()
}

// describeSwaps returns nil if no worker has a forecast or a part in a confirmation.
func (l *leader) describeSwaps(now clock.Instant) *controlv1.SwapStatus {
	fleet := l.measureSwapFleet(now)
	status := &controlv1.SwapStatus{
		Version: l.state.GetIncomingRollout().GetVersion(), ConfirmingWorkers: swapcheck.ListConfirmingWorkers(fleet.Desired), Mismatch: swapcheck.FindBan(fleet),
		ReferenceWorkers: swapcheck.ListReferenceWorkers(fleet.Desired), IsPreparingReferences: l.swapJob.IsPreparingReferences(fleet),
	}
	var digest []byte
	if status.GetVersion() != "" {
		digest = controlapi.GetIncomingVersion(fleet.Desired).GetDigest()
	}
	reasonCounts, problemCounts, sleepProblemCounts := map[string]int{}, map[string]int{}, map[string]int{}
	for _, worker := range fleet.Workers {
		forecast := l.findNextLoad(worker.Report)
		if worker.Member.GetReference() {
			continue
		}
		if forecast.GetScope() != nil && l.swapJob.GetConfirmation(fleet.Desired, forecast.GetScope(), digest) == swapcheck.ConfirmationByStart {
			status.AwaitsConfirmation = true
		}
		if problem := forecast.GetSleepProblem(); problem != "" {
			status.SleepProblemCount++
			sleepProblemCounts[problem]++
		}
		switch {
		case forecast == nil:
		case forecast.GetWakes():
			status.WakeWorkerCount++
		case !forecast.GetSwaps():
			status.RestartWorkerCount++
			reasonCounts[forecast.GetRestartReason()]++
		case forecast.GetHostMemoryProblem() != "":
			status.SwapWorkerCount++
			status.UnlockedWorkerCount++
			problemCounts[forecast.GetHostMemoryProblem()]++
		default:
			status.SwapWorkerCount++
		}
	}
	if status.GetSwapWorkerCount()+status.GetRestartWorkerCount()+status.GetWakeWorkerCount() == 0 && status.GetMismatch() == "" && !status.GetIsPreparingReferences() &&
		len(status.GetConfirmingWorkers())+len(status.GetReferenceWorkers()) == 0 {
		return nil
	}
	status.RestartReason, status.HostMemoryProblem, status.SleepProblem = findMostCommon(reasonCounts), findMostCommon(problemCounts), findMostCommon(sleepProblemCounts)
	status.Description = formatSwapStatus(status)
	return status
}

func formatSwapStatus(status *controlv1.SwapStatus) string {
	countWorkers := func(count uint32) string { return english.Plural(int(count), "worker", "") }
	var clauses []string
	if names := status.GetConfirmingWorkers(); len(names) > 0 {
		clauses = append(clauses, "the swap awaits its confirmation by a fresh start on "+joinFirst(names, ", "))
	} else if status.GetAwaitsConfirmation() {
		clauses = append(clauses, "a fresh start must first confirm the swap")
	}
	if count := status.GetSwapWorkerCount(); count > 0 {
		clauses = append(clauses, countWorkers(count)+" will swap weights")
	}
	if count := status.GetUnlockedWorkerCount(); count > 0 {
		clauses = append(clauses, fmt.Sprintf("%d of them may read the disk (%s)", count, status.GetHostMemoryProblem()))
	}
	if count := status.GetRestartWorkerCount(); count > 0 {
		clauses = append(clauses, fmt.Sprintf("%s will start an engine (%s)", countWorkers(count), status.GetRestartReason()))
	}
	if count := status.GetWakeWorkerCount(); count > 0 {
		clauses = append(clauses, countWorkers(count)+" will wake a sleeping engine")
	}
	if count := status.GetSleepProblemCount(); count > 0 {
		clauses = append(clauses, fmt.Sprintf("%s cannot keep an engine asleep (%s)", countWorkers(count), status.GetSleepProblem()))
	}
	if names := status.GetReferenceWorkers(); len(names) > 0 && status.GetIsPreparingReferences() {
		clauses = append(clauses, "a reference engine is starting on "+joinFirst(names, ", "))
	} else if len(names) > 0 {
		clauses = append(clauses, "a reference engine on "+joinFirst(names, ", ")+" confirms the swap")
	}
	if len(clauses) == 0 {
		return ""
	}
	return fmt.Sprintf("For %s, %s.", cmp.Or(status.GetVersion(), "a release that changes only the weights' values"), strings.Join(clauses, "; "))
}

func findMostCommon(counts map[string]int) string {
	if len(counts) == 0 {
		return ""
	}
	return slices.MaxFunc(slices.Sorted(maps.Keys(counts)), func(first, second string) int { return cmp.Compare(counts[first], counts[second]) })
}
