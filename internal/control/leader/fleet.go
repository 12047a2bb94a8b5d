package leader

import (
	"bytes"
	"math"

	"github.com/gulmora/gulmora/internal/control/planner"
	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// maxLostCacheShare limits the cache hits that a reload is expected to lose. Higher shares come
// from prefixes that many requests have in common, which are cached again after the first of them.
const maxLostCacheShare = 0.5

// measuredFleet is the planner's input, with the names that its indexes refer to.
type measuredFleet struct {
	planner.Fleet
	// versions have distinct digests, or are nil.
	versions      [planner.RoleCount]*controlv1.Version
	workerNames   []string
	loadForecasts []loadForecast
	// incomingReports has each worker's state of the incoming version, which may be nil.
	incomingReports []*controlv1.WorkerVersion
	// lacksReport means that the workers of a live site are unknown.
	lacksReport bool
}

func (a assessment) measureFleet() *measuredFleet {
	desired := a.state.GetDesiredState()
	a.sampleDemand(a.now)
	fleet := &measuredFleet{Fleet: planner.Fleet{Load: a.demand.Load, QueueTimeout: math.MaxInt64}}
	a.progress.hasClientIDs = a.progress.hasClientIDs || a.rollout.GetRequiresCanary() || a.demand.hasClientIDs()
	fleet.IdleDuration, fleet.HasClientIDs = a.demand.getIdleDuration(a.now), a.progress.hasClientIDs
	fleet.assignRoles(desired)
	memberCount := len(desired.GetRegistry().GetMembers())
	fleet.Workers, fleet.workerNames = make([]planner.Worker, 0, memberCount), make([]string, 0, memberCount)
	fleet.loadForecasts, fleet.incomingReports = make([]loadForecast, 0, memberCount), make([]*controlv1.WorkerVersion, 0, memberCount)
	for _, site := range a.gate.Sites {
		workers := a.listSiteWorkers(site.Site, a.now)
		fleet.lacksReport = fleet.lacksReport || !a.hasFreshWorkers(a.getSiteView(site.Site, a.now), a.now)
		firstIndex := len(fleet.Workers)
		for _, worker := range workers {
			if !controlapi.IsDrained(desired.GetRegistry(), worker.member) && !worker.member.GetJoining() && !worker.member.GetReference() {
				fleet.addWorker(worker, desired)
			}
		}
		fleet.applyNewerCapacity(site, a.getSiteView(site.Site, a.now).renewal.GetCapacity())
		a.demand.limitSlotsByKVMemory(fleet.Workers[firstIndex:])
		measured := fleet.applyRouterReports(firstIndex, a.listRouterReports(site.Site, a.now))
		measured.Region = site.Regions.GetRegion()
		measured.OccupiedSlots = float64(a.getSiteView(site.Site, a.now).report.GetActiveStreams())
		measured.HasLoadedIncoming = a.getSiteProgress(site.Name).readySlots > 0
		measured.HasServedIncoming = state.IsRollback(a.rollout) && a.hasSiteServed(site.Name)
		fleet.Sites = append(fleet.Sites, measured)
	}
	fleet.Regions = a.listPlannedRegions(&fleet.Fleet)
	a.demand.limitPrefill(&fleet.Fleet, len(desired.GetAssignments()) > 0 && !a.awaitsFirstReports(a.now), a.now)
	a.progress.retries.markRetries(fleet, a.progress.isStalled, a.now)
	a.markUnconfirmedWorkers(fleet)
	fleet.completeSleepStates()
	a.progress.wakes.updateFleet(fleet)
	setLoadDurations(fleet.Workers, fleet.loadForecasts)
	a.progress.reloads.updateWorkers(fleet, a.now)
	return fleet
}

// applyRouterReports adds what the routers of one site have measured. Its workers start at firstIndex.
func (f *measuredFleet) applyRouterReports(firstIndex int, reports []*controlv1.SiteReport) (site planner.Site) {
	workers := f.Workers[firstIndex:]
	var prefillBacklog, coldPrefillBacklog float64
	for _, report := range reports {
		prefillBacklog += report.GetPrefillBacklog()
		coldPrefillBacklog += report.GetPrefillBacklog() / (1 - min(report.GetCachedPromptShare(), maxLostCacheShare))
		f.QueueTimeout = min(f.QueueTimeout, report.GetLoad().GetQueueTimeout().AsDuration())
		for role, version := range f.versions {
			site.StreamCounts[role] += countVersionStreams(report.GetLoad(), version)
			site.RegionalStreamCounts[role] += countVersionStreams(report.GetLoad().GetRegional(), version)
		}
		for index := range workers {
			workers[index].UnmovableStreamCount += float64(report.GetUnmovableStreamCounts()[f.workerNames[firstIndex+index]])
		}
	}
	// Routers avoid busy engines, so a backlog below one prompt for each engine is mostly in service.
	for _, worker := range workers {
		f.PrefillSlots += worker.Slots * min(prefillBacklog/float64(len(workers)), 1)
		f.ColdPrefillSlots += worker.Slots * min(coldPrefillBacklog/float64(len(workers)), 1)
	}
	return site
}

// assignRoles sets the versions and their cohorts.
func (f *measuredFleet) assignRoles(desired *controlv1.DesiredState) {
	incoming := controlapi.GetIncomingVersion(desired)
	if controlapi.IsWavePending(desired) {
		incoming = desired.GetCurrent()
	}
	nextRole := planner.Incoming
	for _, version := range []*controlv1.Version{incoming, desired.GetCurrent(), desired.GetPrevious()} {
		if _, hasRole := f.findRole(version); version != nil && !hasRole {
			f.versions[nextRole] = version
			nextRole++
		}
	}
	waiting := controlapi.GetLaggingCohorts(desired).Subtract(controlapi.GetMovingCohorts(desired))
	f.addCohorts(desired.GetCurrent(), core.GetAllCohorts().Subtract(waiting))
	for _, group := range controlapi.ListLaggingGroups(desired) {
		f.addCohorts(group.GetVersion(), core.DecodeCohortSet(group.GetCohorts()))
	}
}

func (f *measuredFleet) addCohorts(version *controlv1.Version, cohorts core.CohortSet) {
	if role, hasRole := f.findRole(version); hasRole {
		f.Cohorts[role] = f.Cohorts[role].Union(cohorts)
	}
}

// findRole returns planner.Retired and false for a version without a role.
func (f *measuredFleet) findRole(version *controlv1.Version) (_ planner.Role, hasRole bool) {
	for role, known := range f.versions {
		if known != nil && bytes.Equal(known.GetDigest(), version.GetDigest()) {
			return planner.Role(role), true
		}
	}
	return planner.Retired, false
}

// reassignAbsentWorkers returns the current version for each worker that f lacks, if no cohort
// has or will get its assigned one. A lost site would otherwise load that version on its return.
// It also covers a worker that its site has moved to the current version during a control outage.
func (f *measuredFleet) reassignAbsentWorkers(desired *controlv1.DesiredState) map[string]string {
	changes := map[string]string{}
	for name := range desired.GetAssignments() {
		if role, hasRole := f.findRole(controlapi.FindAssignment(desired, name)); hasRole && !f.lacksReport && role != planner.Incoming && f.Cohorts[role].IsEmpty() {
			changes[name] = desired.GetCurrent().GetName()
		}
	}
	currentRole, _ := f.findRole(desired.GetCurrent())
	for index, name := range f.workerNames {
		if worker := f.Workers[index]; !worker.IsSingleResident || worker.States[currentRole] != planner.StateReady {
			delete(changes, name)
		}
	}
	return changes
}

// addWorker adds a worker of the site that is appended to f.Sites next.
func (f *measuredFleet) addWorker(reported siteWorker, desired *controlv1.DesiredState) {
	name := reported.member.GetName()
	worker := planner.Worker{SiteIndex: len(f.Sites), Slots: float64(reported.member.GetSlots()), IsSingleResident: reported.report.GetSingleResident()}
	if worker.IsSingleResident {
		worker.Assignment, _ = f.findRole(controlapi.GetResidentVersion(desired, name))
	} else if role, hasRole := f.findRole(controlapi.FindAssignment(desired, name)); hasRole && role == planner.Retired {
		worker.Assignment = role
	}
	var versions [planner.RoleCount]*controlv1.WorkerVersion
	for role, version := range f.versions {
		staged := controlapi.FindWorkerVersion(reported.report, version.GetDigest())
		versions[role], worker.States[role] = staged, convertVersionState(staged)
		if worker.IsSingleResident && controlapi.IsReady(staged) && planner.Role(role) != worker.Assignment {
			worker.HasStaleReport = true
		}
	}
	incoming := versions[planner.Incoming]
	worker.LacksFiles = worker.States[planner.Incoming] == planner.StateFailed && incoming.GetStagedBytes() < f.versions[planner.Incoming].GetSizeBytes()
	if worker.IsSingleResident {
		worker.SleepState = newSleepState(incoming.GetLoadForecast(), versions[planner.Outgoing].GetLoadForecast())
	}
	f.incomingReports = append(f.incomingReports, incoming)
	f.loadForecasts = append(f.loadForecasts, newLoadForecast(reported.report, versions))
	f.Workers, f.workerNames = append(f.Workers, worker), append(f.workerNames, name)
}

func convertVersionState(version *controlv1.WorkerVersion) planner.VersionState {
	switch {
	case controlapi.IsReady(version):
		return planner.StateReady
	case version.GetState() == controlv1.VersionState_VERSION_STATE_FAILED:
		return planner.StateFailed
	case version.GetDraining():
		return planner.StateDraining
	case controlapi.HasCompleteCopy(version):
		return planner.StateVerified
	default:
		return planner.StateIncomplete
	}
}

// applyNewerCapacity advances the states of the last site's workers to match its sums. Routers send those at once, and the workers'
// reports only twice a second. latest is from the router that sent the reports, because another one may count a worker that has since unloaded.
func (f *measuredFleet) applyNewerCapacity(site state.SiteGate, latest *controlv1.SiteCapacity) {
	digest := f.versions[planner.Incoming].GetDigest()
	if !bytes.Equal(site.Capacity.GetDigest(), digest) {
		return
	}
	var workers []*planner.Worker
	var unexplainedSlots float64
	if bytes.Equal(latest.GetDigest(), digest) {
		unexplainedSlots = float64(latest.GetReadySlots())
	}
	for index := len(f.Workers) - 1; index >= 0 && f.Workers[index].SiteIndex == len(f.Sites); index-- {
		worker := &f.Workers[index]
		hasRevokedLoad := !worker.IsLoading() && f.incomingReports[index].GetState() == controlv1.VersionState_VERSION_STATE_LOADING
		if worker.States[planner.Incoming] >= planner.StateDraining || hasRevokedLoad {
			unexplainedSlots -= worker.Slots
		} else if worker.States[planner.Incoming] != planner.StateFailed {
			workers = append(workers, worker)
		}
	}
	for _, worker := range workers {
		if worker.IsLoading() && worker.Slots <= unexplainedSlots {
			worker.States[planner.Incoming] = planner.StateReady
			unexplainedSlots -= worker.Slots
		} else if site.Capacity.GetVerifiedSlots() == site.Capacity.GetRunningSlots() {
			worker.States[planner.Incoming] = planner.StateVerified
		}
	}
}
