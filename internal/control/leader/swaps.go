package leader

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/gulmora/gulmora/internal/control/swapcheck"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// proposeSwapUpdate needs routers that pass every verdict on to their workers.
func (s step) proposeSwapUpdate() {
	if s.awaitsFirstReports(s.now) && s.state.GetDesiredState().GetEpoch() != 0 || isPending(s.leader, (*controlv1.Entry).GetUpdateSwaps) {
		return
	}
	update := swapcheck.ComputeUpdate(s.measureSwapFleet(s.now))
	if update == nil || s.state.RequireRouterVersion(core.ClusterVersion4, "a swap check") != nil {
		return
	}
	if verdict := update.GetVerdict(); verdict != nil {
		s.options.Logger.Info("swap verdict proposed", "result", controlapi.FormatEnum(verdict.GetResult()), "reason", verdict.GetReason(), "platform", verdict.GetScope().GetPlatform())
	} else if check := update.GetCheck(); check != nil {
		s.options.Logger.Info("swap check proposed", "worker", check.GetWorker(), "audit", check.GetIsAudit(), "confirmation", check.GetIsConfirmation())
	}
	s.propose(proposal{entry: &controlv1.Entry{Operation: &controlv1.Entry_UpdateSwaps{UpdateSwaps: update}}})
}

func (l *leader) measureSwapFleet(now clock.Instant) swapcheck.Fleet {
	desired := l.state.GetDesiredState()
	fleet := swapcheck.Fleet{Desired: desired, IsRollingOut: l.state.GetIncomingRollout() != nil || len(desired.GetAssignments()) > 0}
	fleet.IsAuditDue = !fleet.IsRollingOut && now.Sub(l.activationAppendedAt) >= l.config.SwapAuditDelay
	var occupiedSlots float64
	for _, site := range l.state.ListSites() {
		occupiedSlots += float64(l.getSiteView(site, now).report.GetActiveStreams())
		workers := l.listSiteWorkers(site, now)
		// A drained router still reports its site's workers, but sends them no requests.
		isReachable := slices.ContainsFunc(site.Routers, func(router string) bool {
			return !controlapi.FindMember(desired.GetRegistry(), router).GetDrained() && l.findRunningView(router, now) != nil
		})
		for _, reported := range workers {
			worker := swapcheck.Worker{Report: reported.report, SiteWorkerCount: len(workers)}
			if isReachable && !controlapi.IsDrained(desired.GetRegistry(), reported.member) {
				worker.Slots = float64(reported.member.GetSlots())
			}
			if controlapi.IsReady(reported.newest) {
				fleet.ReadySlots += worker.Slots
			}
			fleet.Workers = append(fleet.Workers, worker)
		}
	}
	fleet.StreamCount, fleet.SlackShare = max(l.demand.SumDemand(core.GetAllCohorts()).GetStreamCount(), occupiedSlots), l.config.CapacitySlack
	return fleet
}

// findNextLoad returns how worker loads the incoming version or, without one, the next release. It may be nil.
func (l *leader) findNextLoad(worker *controlv1.WorkerReport) *controlv1.LoadForecast {
	if l.state.GetIncomingRollout() == nil {
		return worker.GetNextLoad()
	}
	return controlapi.FindWorkerVersion(worker, controlapi.GetIncomingVersion(l.state.GetDesiredState()).GetDigest()).GetLoadForecast()
}

// describeSwaps returns nil if no worker has a forecast or a check.
func (l *leader) describeSwaps(now clock.Instant) *controlv1.SwapStatus {
	fleet := l.measureSwapFleet(now)
	status := &controlv1.SwapStatus{
		Version: l.state.GetIncomingRollout().GetVersion(), ConfirmingWorkers: swapcheck.ListConfirmingWorkers(fleet),
		AwaitsAudit: swapcheck.AwaitsAudit(fleet), Mismatch: swapcheck.FindMismatch(fleet),
	}
	if check := fleet.Desired.GetSwapCheck(); !check.GetIsConfirmation() {
		status.CheckingWorker = check.GetWorker()
	}
	reasonCounts, problemCounts := map[string]int{}, map[string]int{}
	for _, worker := range fleet.Workers {
		forecast := l.findNextLoad(worker.Report)
		status.AwaitsConfirmation = status.GetAwaitsConfirmation() || forecast.GetUnconfirmedScope() != nil
		switch {
		case forecast == nil:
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
	if status.GetSwapWorkerCount()+status.GetRestartWorkerCount() == 0 && status.GetCheckingWorker()+status.GetMismatch() == "" && len(status.GetConfirmingWorkers()) == 0 {
		return nil
	}
	status.RestartReason, status.HostMemoryProblem = findMostCommon(reasonCounts), findMostCommon(problemCounts)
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
	if worker := status.GetCheckingWorker(); worker != "" {
		clauses = append(clauses, worker+" is checking a swap against a fresh start")
	} else if status.GetAwaitsAudit() {
		clauses = append(clauses, "the latest swap awaits its audit")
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
