package simulation

import (
	"cmp"
	"slices"

	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/workerdelta"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// clientCohortCount is how many cohorts have clients. They are the first ones, and have equal loads.
const clientCohortCount = 5

type receivedRenewal struct {
	request    *controlv1.RenewRequest
	receivedAt clock.Instant
	// workers and load are also set if request omits them because they are recent. hasWorkers is false if another router reports those.
	workers    []*controlv1.WorkerReport
	hasWorkers bool
	load       *controlv1.LoadReport
	// lists has every list of workers that the router has sent to this leader.
	lists []workerdelta.List
}

// Renew records which load the leader can know of.
func (a *checkedApplication) Renew(request *controlv1.RenewRequest, reply func(*controlv1.RenewResponse, error)) {
	renewal := request.GetRenewal()
	received := a.renewals[renewal.GetRouter()]
	known := received.request.GetRenewal()
	if a.node.leadership.IsLeader && (renewal.GetIncarnation() != known.GetIncarnation() || renewal.GetSequence() > known.GetSequence()) {
		if renewal.GetIncarnation() != known.GetIncarnation() {
			received.lists = nil
		}
		received.request, received.receivedAt, received.load = request, a.node.Now().Boot, cmp.Or(request.GetReport().GetLoad(), received.load)
		a.updateWorkers(&received)
		a.renewals[renewal.GetRouter()] = received
	}
	a.Coordinator.Renew(request, reply)
}

// updateWorkers sets the workers of received from its request.
func (a *checkedApplication) updateWorkers(received *receivedRenewal) {
	request := received.request
	received.hasWorkers = !request.GetCoverage().GetOmitsWorkers()
	list := workerdelta.List{ID: request.GetWorkersId(), Workers: request.GetReport().GetWorkers()}
	if delta := request.GetWorkerDelta(); delta != nil {
		var err error
		if list, err = workerdelta.Apply(received.lists, delta); err != nil {
			a.node.world.statistics["report: delta without its base"]++
			return
		}
		a.node.world.statistics["report: delta"]++
	}
	if !received.hasWorkers {
		a.node.world.statistics["report: left to another router"]++
	}
	if list.ID != 0 {
		received.workers, received.lists = list.Workers, append(received.lists, list)
	}
}

// countReportedStreams returns the load of one cohort.
func (a *checkedApplication) countReportedStreams() int {
	streamCount, now := 0, a.node.Now().Boot
	for name, renewal := range a.renewals {
		hasClients := now.Sub(renewal.receivedAt) < reportLifetime && !renewal.request.GetRenewal().GetRelinquished()
		if hasClients && renewal.load != nil && controlapi.FindMember(a.GetState().GetDesiredState().GetRegistry(), name) != nil {
			streamCount += int(renewal.load.GetCohortStreamCounts()[0])
		}
	}
	return streamCount
}

// listVisibleWorkers returns, by worker name, the reports of each worker that all reporters of its live, undrained site list.
func (a *checkedApplication) listVisibleWorkers() map[core.NodeName][]*controlv1.WorkerReport {
	visible, now := map[core.NodeName][]*controlv1.WorkerReport{}, a.node.Now().Boot
	for _, listed := range a.node.world.sites {
		reports, renewalCount, isLive := map[string][]*controlv1.WorkerReport{}, 0, false
		for _, source := range listed.routers {
			if renewal, isKnown := a.renewals[string(source.Name)]; isKnown && now.Sub(renewal.receivedAt) < reportLifetime {
				isLive = isLive || a.isLiveHolder(renewal.request.GetRenewal())
				if !renewal.hasWorkers {
					continue
				}
				renewalCount++
				for _, report := range renewal.workers {
					reports[report.GetName()] = append(reports[report.GetName()], report)
				}
			}
		}
		if !isLive || slices.Contains(a.GetState().GetDesiredState().GetRegistry().GetDrainedSites(), string(listed.name)) {
			continue
		}
		for name, workerReports := range reports {
			if len(workerReports) == renewalCount {
				visible[core.NodeName(name)] = workerReports
			}
		}
	}
	return visible
}

func (a *checkedApplication) isLiveHolder(renewal *controlv1.Renewal) bool {
	return !renewal.GetRelinquished() && slices.ContainsFunc(a.GetState().ListHolders(), func(holder *controlv1.Holder) bool {
		return state.IsLive(holder) && holder.GetRenewal().GetRouter() == renewal.GetRouter() && holder.GetRenewal().GetIncarnation() == renewal.GetIncarnation()
	})
}

func (w *world) listWorkers() []*worker {
	var workers []*worker
	for _, listed := range w.sites {
		workers = append(workers, listed.workers...)
	}
	return workers
}

// listResidentVersions returns the version that each of listWorkers should hold. It has
// "" for one that holds two, or that has not reported to the leader during a cutover.
func (w *world) listResidentVersions(desired *controlv1.DesiredState) []string {
	var names []string
	for _, listed := range w.listWorkers() {
		name := ""
		if listed.report.GetSingleResident() && (!controlapi.IsCutoverPending(desired) || controlapi.FindAssignment(desired, listed.Name) != nil) {
			name = controlapi.GetResidentVersion(desired, listed.Name).GetName()
		}
		names = append(names, name)
	}
	return names
}

// countCohorts returns, by version name, the cohorts with clients that it admits after the pending wave.
func countCohorts(desired *controlv1.DesiredState) map[string]int {
	counts := map[string]int{desired.GetCurrent().GetName(): clientCohortCount}
	for _, group := range desired.GetLaggingGroups() {
		counts[group.GetVersion().GetName()] += 0
		for cohort := range core.DecodeCohortSet(group.GetCohorts()).Subtract(core.DecodeCohortSet(desired.GetMovingCohorts())).All() {
			if cohort < clientCohortCount {
				counts[group.GetVersion().GetName()]++
				counts[desired.GetCurrent().GetName()]--
			}
		}
	}
	return counts
}

// countMovingCohorts returns the cohorts with clients that the pending wave takes from version.
func countMovingCohorts(desired *controlv1.DesiredState, version string) (count int) {
	for _, group := range controlapi.ListLaggingGroups(desired) {
		for cohort := range core.DecodeCohortSet(group.GetCohorts()).Intersect(controlapi.GetMovingCohorts(desired)).All() {
			if cohort < clientCohortCount && group.GetVersion().GetName() == version {
				count++
			}
		}
	}
	return count
}

// hasAcceptedShedding also covers an idle fleet, in which nothing is shed.
func hasAcceptedShedding(rollout *controlv1.Rollout, proposal proposalRecord) bool {
	return rollout.GetOptions().GetUrgent() || rollout.GetOptions().GetAcceptShedding() || proposal.cohortStreamCount == 0
}

// sumAssignedSlots adds up the workers that match and should hold version.
func (w *world) sumAssignedSlots(desired *controlv1.DesiredState, version string, matches func(*worker) bool) int {
	slotCount := 0
	for _, counted := range w.listWorkers() {
		if (!counted.report.GetSingleResident() || controlapi.GetResidentVersion(desired, counted.Name).GetName() == version) && matches(counted) {
			slotCount += counted.SlotCount
		}
	}
	return slotCount
}

// checkLoadedCapacity requires that proposal has just committed a wave.
func (c *checker) checkLoadedCapacity(replicated *state.State, proposal proposalRecord) {
	desired := replicated.GetDesiredState()
	groups := controlapi.ListLaggingGroups(desired)
	if len(groups) == 0 || hasAcceptedShedding(replicated.GetUnfinishedRollout(), proposal) {
		return
	}
	if core.DecodeCohortSet(groups[len(groups)-1].GetCohorts()).Intersect(controlapi.GetMovingCohorts(desired)).IsEmpty() {
		return // No cohort changes its version.
	}
	version := desired.GetCurrent().GetName()
	slotCount := c.world.sumAssignedSlots(desired, version, func(counted *worker) bool {
		loadedAt, wasLoaded := counted.loadedAt[version]
		return wasLoaded && loadedAt >= c.getOldestSample(proposal.proposedAt)
	})
	previous := desired.GetPrevious().GetName()
	previousSlotCount := c.world.sumAssignedSlots(desired, previous, func(counted *worker) bool {
		reports := proposal.visibleWorkers[counted.Name]
		return len(reports) > 0 && !slices.ContainsFunc(reports, func(report *controlv1.WorkerReport) bool {
			return !controlapi.IsReady(controlapi.FindWorkerVersion(report, desired.GetPrevious().GetDigest()))
		})
	})
	countExcessStreams := func(cohortCount int) int {
		return max(cohortCount*proposal.cohortStreamCount-slotCount, 0) + max((clientCohortCount-cohortCount)*proposal.cohortStreamCount-previousSlotCount, 0)
	}
	cohortCount := countCohorts(desired)[version]
	isExcessGrowing := countExcessStreams(cohortCount) > countExcessStreams(cohortCount-countMovingCohorts(desired, previous))
	// Only a version that has served before may be committed without a loaded worker.
	needsLoadedWorker := !state.IsRollback(replicated.GetUnfinishedRollout())
	// A fleet that is already overloaded may move to a version that has as many slots.
	isLikeForLike := slotCount >= previousSlotCount && len(desired.GetAssignments()) == 0
	if streamCount := cohortCount * proposal.cohortStreamCount; slotCount < streamCount && (needsLoadedWorker && slotCount == 0 || isExcessGrowing && !isLikeForLike) {
		reportViolation(InvariantAvailability, "wave %d of epoch %d admits %d streams at %s, which has %d loaded slots",
			desired.GetWaveIndex(), desired.GetEpoch(), streamCount, version, slotCount)
	}
}

// checkAssignedCapacity requires the result of listResidentVersions from before proposal applied.
func (c *checker) checkAssignedCapacity(state *state.State, previousResidents []string, proposal proposalRecord) {
	desired := state.GetDesiredState()
	cohortCounts := countCohorts(desired)
	if len(cohortCounts) > 2 {
		reportViolation(InvariantAvailability, "versions %v admit requests", cohortCounts)
	}
	if hasAcceptedShedding(state.GetIncomingRollout(), proposal) {
		return
	}
	fleetSlotCount := 0
	for _, counted := range c.world.listWorkers() {
		if proposal.visibleWorkers[counted.Name] != nil {
			fleetSlotCount += counted.SlotCount
		}
	}
	for index, moved := range c.world.listWorkers() {
		version := previousResidents[index]
		if version == "" || version == controlapi.GetResidentVersion(desired, moved.Name).GetName() {
			continue
		}
		// If the whole fleet has fewer slots than streams, a version keeps its cohorts' share of them.
		fairSlotCount := max(fleetSlotCount*cohortCounts[version]/clientCohortCount, 1)
		slotCount := c.world.sumAssignedSlots(desired, version, func(*worker) bool { return true })
		if streamCount := cohortCounts[version] * proposal.cohortStreamCount; slotCount < min(streamCount, fairSlotCount) {
			reportViolation(InvariantAvailability, "%s leaves %s, which admits %d streams and keeps %d slots", moved.Name, version, streamCount, slotCount)
		}
	}
}
