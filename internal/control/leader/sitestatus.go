package leader

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/traffic"
)

// siteObservation is what the leader knows of one site at one instant.
type siteObservation struct {
	state.Site
	// view is the source of workers, and one of runningViews unless that is empty.
	view         *routerView
	runningViews []*routerView
	workers      []siteWorker
	// knowsWorkers means that a worker is unreachable if workers lacks it.
	knowsWorkers bool
	// trafficReports has nil for each undrained router that does not report.
	trafficReports []*controlv1.TrafficReport
	// servedDigests are the versions that clients get.
	servedDigests [][]byte
}

func (l *leader) observeSite(site state.Site, now clock.Instant) *siteObservation {
	desired := l.state.GetDesiredState()
	o := &siteObservation{Site: site, view: l.getSiteView(site, now), workers: l.listSiteWorkers(site, now)}
	o.knowsWorkers = len(o.workers) == len(site.Workers) || o.view.knowsWorkers && !traffic.IsWarmingUp(o.view.report.GetTraffic())
	o.servedDigests = [][]byte{desired.GetCurrent().GetDigest()}
	for _, group := range controlapi.ListLaggingGroups(desired) {
		o.servedDigests = append(o.servedDigests, group.GetVersion().GetDigest())
	}
	for _, router := range site.Routers {
		if view := l.findRunningView(router, now); view != nil {
			o.runningViews, o.trafficReports = append(o.runningViews, view), append(o.trafficReports, view.report.GetTraffic())
		} else if !controlapi.IsDrained(desired.GetRegistry(), controlapi.FindMember(desired.GetRegistry(), router)) {
			o.trafficReports = append(o.trafficReports, nil)
		}
	}
	return o
}

// getWorkerState returns the state of a reported worker, and the error behind it.
func (o *siteObservation) getWorkerState(worker *controlv1.WorkerReport) (_ controlv1.NodeState, reason string) {
	isReady, hasFailed := false, false
	for _, digest := range o.servedDigests {
		version := controlapi.FindWorkerVersion(worker, digest)
		isReady = isReady || controlapi.IsReady(version) || digest == nil
		if version.GetState() == controlv1.VersionState_VERSION_STATE_FAILED {
			hasFailed, reason = true, version.GetError()
		}
	}
	hasEjected := func(view *routerView) bool { return slices.Contains(view.report.GetEjectedWorkers(), worker.GetName()) }
	switch {
	case worker.GetReference().GetScope() != nil:
		return controlv1.NodeState_NODE_STATE_RUNNING, ""
	case !isReady && hasFailed:
		return controlv1.NodeState_NODE_STATE_FAILED, reason
	case !isReady:
		return controlv1.NodeState_NODE_STATE_LOADING, ""
	case slices.Contains(o.view.report.GetStalledWorkers(), worker.GetName()):
		return controlv1.NodeState_NODE_STATE_STALLED, ""
	case slices.ContainsFunc(o.runningViews, hasEjected):
		return controlv1.NodeState_NODE_STATE_EJECTED, ""
	default:
		return controlv1.NodeState_NODE_STATE_RUNNING, ""
	}
}

// computeInterTokenSeconds returns the mean of the routers' measurements of worker, or nil.
func (o *siteObservation) computeInterTokenSeconds(worker string) *float64 {
	var sum time.Duration
	routerCount := 0
	for _, view := range o.runningViews {
		if microseconds := view.tokenIntervals[worker]; microseconds > 0 {
			sum += time.Duration(microseconds) * time.Microsecond
			routerCount++
		}
	}
	if routerCount == 0 {
		return nil
	}
	return new(sum.Seconds() / float64(routerCount))
}

func (l *leader) newSiteStatus(site *siteObservation) *controlv1.SiteStatus {
	status := &controlv1.SiteStatus{
		Name:            site.Name,
		Region:          string(site.Regions.GetRegion()),
		Drained:         site.IsDrained,
		Withdrawn:       l.state.IsSiteWithdrawn(site.Name),
		RegisteredSlots: site.RegisteredSlots,
		TotalBytes:      int64(len(site.Workers)) * controlapi.GetNewestVersion(l.state.GetDesiredState()).GetSizeBytes(),
		WorkerCount:     int64(len(site.Workers)),
		ReceivedBytes:   site.view.report.GetReceivedBytes(),
		TransferRates:   traffic.ComputeTransferRates(site.view.report.GetTraffic()),
		Traffic:         traffic.SumReports(site.trafficReports),
	}
	if len(site.Regions) > 1 {
		status.ConflictingRegions = site.Regions
	}
	if site.knowsWorkers {
		site.setWorkerFigures(status, l.state.GetDesiredState())
	}
	for _, holder := range l.state.ListHolders() {
		if holder.GetSite() == site.Name && state.IsLive(holder) {
			status.Live, status.Epoch = true, max(status.Epoch, holder.GetEpoch())
			status.LeaseCount++
		}
	}
	for _, view := range site.runningViews {
		status.RequestCount = new(status.GetRequestCount() + view.report.GetRequestCount())
		status.StalledStreamCount = new(status.GetStalledStreamCount() + view.report.GetStalledStreamCount())
		status.ErrorCount = new(status.GetErrorCount() + view.report.GetErrorCount())
	}
	return status
}

func (o *siteObservation) setWorkerFigures(status *controlv1.SiteStatus, desired *controlv1.DesiredState) {
	capacity := o.view.renewal.GetCapacity()
	if !bytes.Equal(capacity.GetDigest(), controlapi.GetNewestVersion(desired).GetDigest()) {
		// The router has not reported since the target changed.
		capacity = controlapi.SumCapacity(desired, core.SiteName(o.Name), o.view.workers)
	}
	var stagedBytes, wireBytes, verifiedCount, servingSlots int64
	for _, worker := range o.workers {
		stagedBytes += worker.newest.GetStagedBytes()
		wireBytes += worker.newest.GetWireBytes()
		if controlapi.HasCompleteCopy(worker.newest) {
			verifiedCount++
		}
		workerState, _ := o.getWorkerState(worker.report)
		isHealthy := workerState == controlv1.NodeState_NODE_STATE_RUNNING || workerState == controlv1.NodeState_NODE_STATE_EJECTED
		if isHealthy && !worker.member.GetDrained() && !worker.member.GetReference() && desired.GetCurrent() != nil {
			servingSlots += worker.member.GetSlots()
		}
		if workerState == controlv1.NodeState_NODE_STATE_LOADING && controlapi.FindAssignment(desired, worker.member.GetName()) != nil {
			status.ReloadingSlots += worker.member.GetSlots()
		}
	}
	status.RunningSlots, status.VerifiedSlots, status.ReadySlots = new(capacity.GetRunningSlots()), new(capacity.GetVerifiedSlots()), new(capacity.GetReadySlots())
	status.ActiveStreams, status.RunningWorkerCount = new(o.view.report.GetActiveStreams()), new(int64(len(o.workers)))
	status.OccupiedSlots = new(controlapi.CountOccupiedSlots(o.view.report))
	status.StagedBytes, status.WireBytes, status.VerifiedWorkerCount, status.ServingSlots = &stagedBytes, &wireBytes, &verifiedCount, &servingSlots
}

// listNodeStatuses leaves the states of origins and other control nodes unknown.
func (l *leader) listNodeStatuses(sites map[string]*siteObservation, workers []siteWorker, now clock.Instant) []*controlv1.NodeStatus {
	reports, divergences, hasLease := indexReports(workers), l.getHistory(now).IndexDivergences(), map[string]bool{}
	for _, router := range l.listRouters(state.IsLive) {
		hasLease[router] = true
	}
	statuses := make([]*controlv1.NodeStatus, 0, len(l.getRegistry().GetMembers()))
	for _, member := range l.getRegistry().GetMembers() {
		report := reports[member.GetName()]
		status := &controlv1.NodeStatus{
			Name:      member.GetName(),
			Role:      member.GetRole(),
			Site:      member.GetSite(),
			Address:   member.GetAddress(),
			Slots:     member.GetSlots(),
			Drained:   member.GetDrained(),
			Reference: member.GetReference(),
			NextLoad:  l.findNextLoad(report),
			Versions:  report.GetVersions(),
			DiskError: report.GetDiskError(),
			Binary:    cmp.Or(report.GetBinary(), controlapi.EncodeBinary(l.binaries[core.NodeName(member.GetName())].Binary)),
		}
		if report != nil {
			status.InterTokenSeconds = sites[member.GetSite()].computeInterTokenSeconds(member.GetName())
		}
		status.Process, status.Joined, status.Ephemeral = report.GetProcess(), len(member.GetKeySha256()) > 0, member.GetEphemeral()
		status.EngineBuild, status.EngineChanged = member.GetEngineBuild(), l.state.HasChangedEngine(member)
		status.DuplicateAddress = l.identities.getDuplicateAddress(member.GetName(), now)
		if view := l.findRunningView(member.GetName(), now); view != nil {
			status.DiskError = view.diskError
		}
		if core.Role(member.GetRole()) == core.RoleRouter && !l.state.IsRecovering() {
			status.HasLease = new(hasLease[member.GetName()])
		}
		nodeState, reason := l.getNodeState(member, report, sites[member.GetSite()], now)
		if divergence := divergences[member.GetName()]; divergence != nil {
			nodeState, reason = controlv1.NodeState_NODE_STATE_NOT_READY, divergence.Error()
		}
		controlapi.SetNodeState(status, nodeState, reason)
		statuses = append(statuses, status)
	}
	return statuses
}

func (l *leader) getNodeState(member *controlv1.Member, report *controlv1.WorkerReport, site *siteObservation, now clock.Instant) (_ controlv1.NodeState, reason string) {
	isWorker, isRouter := core.Role(member.GetRole()) == core.RoleWorker, core.Role(member.GetRole()) == core.RoleRouter
	switch {
	case report != nil:
		return site.getWorkerState(report)
	case member.GetName() == string(l.options.Name) || l.findRunningView(member.GetName(), now) != nil:
		return controlv1.NodeState_NODE_STATE_RUNNING, ""
	case isWorker && site.knowsWorkers && member.GetJoining():
		return controlv1.NodeState_NODE_STATE_JOINING, ""
	case isWorker && site.knowsWorkers || isRouter && !l.awaitsFirstReports(now):
		return controlv1.NodeState_NODE_STATE_UNREACHABLE, ""
	default:
		return controlv1.NodeState_NODE_STATE_UNKNOWN, ""
	}
}
