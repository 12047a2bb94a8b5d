package recovery

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"

	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// Collector is what one leader has received during a recovery. It is not safe for concurrent use.
type Collector struct {
	leaderName core.NodeName
	getState   func() *state.State
	logger     *slog.Logger

	nodes map[string]nodeReport // By name.
	// runningRouters has the routers that answered the latest request for their revocations, and have sent no record.
	runningRouters map[string]core.Member
	groups         groupSelection
	registries     []recordedRegistry
	// merged has the records of all nodes. servingEpoch is the highest epoch of any serving state among them.
	merged       *controlv1.EpochRecord
	servingEpoch uint64
	// These two are the fields of FinishRecovery.
	nameBindings map[uint64]uint64
	assignments  map[string]string
}

// nodeReport is what the leader knows about one node.
type nodeReport struct {
	hasRecord bool
	// hasKeptRunning means that a router has held a lease, or a worker has accepted a state, since it started. Its record is then no older copy.
	hasKeptRunning bool
	// hasRevocations means that the state has all of its revocations, and isUnreachable that a request for them has failed.
	hasRevocations, isUnreachable bool
}

// NewCollector returns the collector of the leader called leaderName. getState returns that leader's current state.
func NewCollector(leaderName core.NodeName, getState func() *state.State, logger *slog.Logger) *Collector {
	return &Collector{
		leaderName: leaderName, getState: getState, logger: logger,
		nodes: map[string]nodeReport{}, runningRouters: map[string]core.Member{}, nameBindings: map[uint64]uint64{}, assignments: map[string]string{},
		groups: groupSelection{ownNodes: map[string]bool{}, deferred: map[string]deferredRecord{}},
	}
}

func (c *Collector) getRegistry() *controlv1.Registry {
	return c.getState().GetDesiredState().GetRegistry()
}

func (c *Collector) editReport(node string, edit func(*nodeReport)) {
	report := c.nodes[node]
	edit(&report)
	c.nodes[node] = report
}

// AddRenewal takes the records of a router and its workers, and removes from the renewal what the log must not have. It ignores a request whose sender has
// not seen the recovery, because it may be older than the loss. It returns false if the router's record, and so its keys, may be those of another fleet.
func (c *Collector) AddRenewal(request *controlv1.RenewRequest) (isFleetRecord bool) {
	renewal, router := request.GetRenewal(), request.GetRenewal().GetRouter()
	if !c.getState().IsRecovering() {
		return true
	}
	if renewal.GetEpochRecord() == nil || renewal.GetSeenIndex() < c.getState().GetRecoveryIndex() {
		return c.isFleetGroup(request.GetPosition().GetGroupId())
	}
	for _, worker := range request.GetReport().GetWorkers() {
		// A worker of cluster version 2 reports only a number.
		c.AddRecord(worker.GetName(), core.RoleWorker, cmp.Or(worker.GetEpochRecord(), &controlv1.EpochRecord{HighestEpoch: worker.GetHighestEpoch()}))
	}
	record := controlapi.CopyEpochRecord(renewal.GetEpochRecord())
	record.Serving = request.GetRecordedServing()
	isFleetRecord = c.AddRecord(router, core.RoleRouter, record)
	c.editReport(router, func(report *nodeReport) { report.hasKeptRunning = report.hasKeptRunning || request.GetHasHeldLease() })
	delete(c.runningRouters, router)
	switch {
	case c.groups.isDeferred(router):
		renewal.EpochRecord = nil // The log must not count the router as reported.
	case !isFleetRecord:
		renewal.EpochRecord = extractLimits(record)
	default:
		maps.Copy(c.nameBindings, request.GetRecordedRegistry().GetNameBindings())
		c.addRegistry(request.GetRecordedRegistry(), record.GetServing().GetPosition())
	}
	return isFleetRecord
}

// AddWatch takes the record of a worker that no router reports.
func (c *Collector) AddWatch(worker string, record *controlv1.EpochRecord) {
	c.AddRecord(worker, core.RoleWorker, record)
	c.editReport(worker, func(report *nodeReport) {
		report.hasKeptRunning = record.GetHasAcceptedState() && c.isFleetGroup(getGroupID(record))
	})
}

// AddRecord takes the epoch record of node, and reports whether it is known to be the fleet's.
func (c *Collector) AddRecord(node string, role core.Role, record *controlv1.EpochRecord) (isFleetRecord bool) {
	if !c.getState().IsRecovering() {
		return false
	}
	if isFleetRecord = c.classifyRecord(node, role, record); !isFleetRecord {
		record = extractLimits(record)
	}
	c.merged = state.MergeEpochRecords(c.merged, record)
	c.servingEpoch = max(c.servingEpoch, record.GetServing().GetPosition().GetEpoch())
	c.editReport(node, func(report *nodeReport) { report.hasRecord = true })
	if serving := record.GetServing(); serving != nil && role == core.RoleWorker {
		c.assignments[node] = serving.GetAssignedVersion()
	}
	return isFleetRecord
}

// extractLimits returns the part of another fleet's record that counts, because it cannot change what clients get.
func extractLimits(record *controlv1.EpochRecord) *controlv1.EpochRecord {
	return &controlv1.EpochRecord{HighestEpoch: record.GetHighestEpoch(), TtlLimit: record.GetTtlLimit()}
}

// NewLoggedRecord returns the record that the log must have before the recovery ends.
func (c *Collector) NewLoggedRecord() *controlv1.EpochRecord {
	return state.MergeEpochRecords(c.getState().GetRecovery().GetEpochRecord(), c.merged)
}

// NewFinish omits the serving state if some record without one has a later epoch.
func (c *Collector) NewFinish() *controlv1.FinishRecovery {
	current := c.getState()
	recovery := current.GetRecovery()
	record := recovery.GetEpochRecord()
	if current.IsOnDiscardedBranch(record.GetServing(), c.merged.GetServing()) {
		record = c.merged // The override applied entries that never committed.
	}
	finish, serving := &controlv1.FinishRecovery{RecoveryIndex: recovery.GetLogIndex(), NameBindings: c.nameBindings}, record.GetServing()
	isComplete := serving != nil && max(c.servingEpoch, serving.GetPosition().GetEpoch()) >= record.GetEpoch()
	if isComplete && current.GetClusterVersion() >= core.ClusterVersion4 {
		finish.Serving, finish.Assignments = serving, c.assignments
	}
	for _, name := range recovery.GetUnlistedNodes() {
		switch {
		case c.nodes[name].hasRecord:
		case controlapi.FindMember(c.getRegistry(), name).GetEphemeral():
			finish.DepartedWorkers = append(finish.DepartedWorkers, name)
		default:
			finish.RemovedNodes = append(finish.RemovedNodes, name)
		}
	}
	if recovery.GetRestoredRegistry() != nil {
		isRegistered := func(name string) bool { return controlapi.FindMember(c.getRegistry(), name) != nil }
		finish.DepartedWorkers = append(finish.DepartedWorkers, slices.DeleteFunc(current.ListDepartedWorkers(), isRegistered)...)
	}
	return finish
}
