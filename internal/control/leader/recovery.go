package leader

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// recordCollectionPeriod is long enough for a running worker to find that no
// router is connected, and to report to the leader itself. Recovery therefore
// also reads the disks of running nodes that are drained or not registered.
const recordCollectionPeriod = 10 * time.Second

// recordCollection is what one leader has received during recovery.
type recordCollection struct {
	merged *controlv1.EpochRecord
	// proposed is the last record that this leader appended to the log.
	proposed *controlv1.EpochRecord
	// registry has the highest rank of those on routers' disks. proposedRegistryRank is that of the last whose members are proposed.
	registry                           *controlv1.Registry
	registryRank, proposedRegistryRank uint64
	// routerRegistries has the log index and lineage of each router's registry.
	routerRegistries map[string]*controlv1.Registry
	// nameBindings is FinishRecovery.NameBindings.
	nameBindings map[uint64]uint64
	// hasRegistered has the nodes whose registration this leader has accepted.
	hasRegistered map[string]bool
	// isComplete has the workers and control nodes that have reported, and the
	// routers that have held a lease since they started.
	isComplete map[string]bool
	// hasKeptRunning has the workers that have accepted a state since they started.
	hasKeptRunning map[string]bool
	// servingEpoch is the highest epoch of any serving state.
	servingEpoch uint64
	// assignments is FinishRecovery.Assignments.
	assignments map[string]string
	// hasRevocations has the nodes whose revocations are all in the state. isUnreachable has those that a request for them did not reach.
	hasRevocations, isUnreachable map[core.NodeName]bool
	// runningRouters has the routers that answered the latest request for their revocations, and have sent no record.
	runningRouters map[core.NodeName]core.Member
	groups         recordGroups
	seal           recoverySeal
}

func newRecordCollection() recordCollection {
	return recordCollection{
		isComplete: map[string]bool{}, hasKeptRunning: map[string]bool{}, hasRegistered: map[string]bool{}, assignments: map[string]string{},
		nameBindings: map[uint64]uint64{}, routerRegistries: map[string]*controlv1.Registry{},
		hasRevocations: map[core.NodeName]bool{}, isUnreachable: map[core.NodeName]bool{}, runningRouters: map[core.NodeName]core.Member{},
		groups: recordGroups{ownNodes: map[string]bool{}, deferred: map[string]deferredRecord{}},
	}
}

func (c *recordCollection) addRecord(node string, record *controlv1.EpochRecord, isComplete bool) {
	c.merged = state.MergeEpochRecords(c.merged, record)
	c.servingEpoch = max(c.servingEpoch, record.GetServing().GetPosition().GetEpoch())
	c.isComplete[node] = c.isComplete[node] || isComplete
}

// collectSiteRecords ignores a request whose sender has not seen the recovery, because it may be older than the loss.
// It returns false if the router's record, and so its keys, may be those of another fleet.
func (l *leader) collectSiteRecords(request *controlv1.RenewRequest) (isFleetRecord bool) {
	renewal := request.GetRenewal()
	if !l.state.IsRecovering() {
		return true
	}
	if renewal.GetEpochRecord() == nil || renewal.GetSeenIndex() < l.state.GetRecoveryIndex() {
		return l.isFleetGroup(request.GetPosition().GetGroupId())
	}
	for _, worker := range request.GetReport().GetWorkers() {
		// A worker of cluster version 2 reports only a number.
		l.collectWorkerRecord(worker.GetName(), cmp.Or(worker.GetEpochRecord(), &controlv1.EpochRecord{HighestEpoch: worker.GetHighestEpoch()}))
	}
	record := controlapi.CopyEpochRecord(renewal.GetEpochRecord())
	record.Serving = request.GetRecordedServing()
	record, isFleetRecord = l.filterRecord(renewal.GetRouter(), core.RoleRouter, record)
	l.records.addRecord(renewal.GetRouter(), record, request.GetHasHeldLease())
	delete(l.records.runningRouters, core.NodeName(renewal.GetRouter()))
	if isFleetRecord {
		maps.Copy(l.records.nameBindings, request.GetRecordedRegistry().GetNameBindings())
	}
	switch {
	case l.records.groups.isDeferred(renewal.GetRouter()):
		renewal.EpochRecord = nil // The log must not count the router as reported.
	case !isFleetRecord:
		renewal.EpochRecord = record
	default:
		registry := request.GetRecordedRegistry()
		l.records.addRegistry(renewal.GetRouter(), registry, l.state.RankRecordedRegistry(registry, record.GetServing().GetPosition()))
	}
	return isFleetRecord
}

// addRegistry selects the registry with the highest rank, among those whose log has lost no entry of another router's.
func (c *recordCollection) addRegistry(router string, registry *controlv1.Registry, rank uint64) {
	c.routerRegistries[router] = &controlv1.Registry{LogIndex: registry.GetLogIndex(), Lineage: registry.GetLineage()}
	if controlapi.HasLostEntries(c.registry, registry) {
		c.registry, c.registryRank, c.proposedRegistryRank = nil, 0, 0
	}
	if rank <= c.registryRank {
		return
	}
	for _, other := range c.routerRegistries {
		if controlapi.HasLostEntries(registry, other) {
			return
		}
	}
	c.registry, c.registryRank = registry, rank
}

func (l *leader) collectWorkerRecord(worker string, record *controlv1.EpochRecord) {
	if !l.state.IsRecovering() {
		return
	}
	record, _ = l.filterRecord(worker, core.RoleWorker, record)
	l.records.addRecord(worker, record, true)
	if serving := record.GetServing(); serving != nil {
		l.records.assignments[worker] = serving.GetAssignedVersion()
	}
}

func (l *leader) collectControlRecord(control string, record *controlv1.EpochRecord) {
	record, _ = l.filterRecord(control, core.RoleControl, record)
	l.records.addRecord(control, record, true)
}

// EncodeRecoveryRecord implements consensus.Application.
func (c *Coordinator) EncodeRecoveryRecord() []byte {
	encoded, _ := proto.Marshal(c.state.NewEpochRecord()) // Only invalid UTF-8 fails, and the strings come from the log.
	return encoded
}

// MergeRecoveryRecord implements consensus.Application.
func (c *Coordinator) MergeRecoveryRecord(control core.NodeName, encoded []byte) {
	if c.leader == nil || !c.state.IsRecovering() {
		return
	}
	var record controlv1.EpochRecord
	if err := proto.Unmarshal(encoded, &record); err != nil {
		c.options.Logger.Error("epoch record discarded", "control", control, "error", err)
		return
	}
	c.leader.collectControlRecord(string(control), &record)
}

func (s step) advanceRecovery() {
	if s.checkRecoverySource() != nil {
		return
	}
	if len(s.records.groups.deferred) > 0 && s.getCollectionWait(s.now) <= 0 && s.describeUnreportedNodes() == "" {
		s.resolveDeferredRecords()
	}
	s.proposeRecordedMembers()
	isIdle := !isPending(s.leader, (*controlv1.Entry).GetCommand) && !isPending(s.leader, (*controlv1.Entry).GetFinishRecovery)
	logged := s.state.GetRecovery().GetEpochRecord()
	merged := state.MergeEpochRecords(logged, s.records.merged)
	hasSealEnded := s.describeUnsealedRouters() == "" && s.getExtensionWait(s.now) <= 0
	canFinish := isIdle && hasSealEnded && s.getLeaseWait(s.now) <= 0 && s.getCollectionWait(s.now) <= 0 && s.describeUnreportedNodes() == ""
	if canFinish {
		merged.HighestEpoch = max(merged.GetHighestEpoch(), s.getLostEpochBound())
	}
	if !proto.Equal(merged, logged) {
		s.proposeRecord(merged)
	} else if canFinish {
		s.propose(proposal{entry: &controlv1.Entry{Operation: &controlv1.Entry_FinishRecovery{FinishRecovery: s.newFinishRecovery(logged)}}})
	}
}

// getLostEpochBound returns the Unix time of the override in seconds, from its log index in microseconds. That exceeds the epochs that
// no node reports, also those that follow an earlier recovery with this bound: a fleet commits far fewer than one epoch a second.
// No set of reports makes it unnecessary, because the lost log may have added a router after all known ones were cut off.
func (l *leader) getLostEpochBound() uint64 {
	return l.state.GetRecoveryIndex() / uint64(time.Second/time.Microsecond)
}

// newFinishRecovery omits the serving state if some record without one has a later epoch.
func (l *leader) newFinishRecovery(record *controlv1.EpochRecord) *controlv1.FinishRecovery {
	if l.state.IsOnDiscardedBranch(record.GetServing(), l.records.merged.GetServing()) {
		record = l.records.merged // The override applied entries that never committed.
	}
	finish, serving := &controlv1.FinishRecovery{RecoveryIndex: l.state.GetRecoveryIndex(), NameBindings: l.records.nameBindings}, record.GetServing()
	isComplete := serving != nil && max(l.records.servingEpoch, serving.GetPosition().GetEpoch()) >= record.GetEpoch()
	if isComplete && l.state.GetClusterVersion() >= core.ClusterVersion4 {
		finish.Serving, finish.Assignments = serving, l.records.assignments
	}
	finish.DepartedWorkers = slices.DeleteFunc(l.state.ListLostDepartures(l.records.registry), func(worker string) bool {
		return l.records.isComplete[worker] || l.records.hasRegistered[worker]
	})
	for _, worker := range l.state.ListDepartedWorkers() {
		if l.records.registry != nil && controlapi.FindMember(l.getRegistry(), worker) == nil {
			finish.DepartedWorkers = append(finish.DepartedWorkers, worker)
		}
	}
	return finish
}

// proposeRecord logs record as the leader's own report. Members of every cluster
// version apply that, and a restored backup can have any version.
func (s step) proposeRecord(record *controlv1.EpochRecord) {
	if proto.Equal(record, s.records.proposed) {
		return
	}
	report := &controlv1.Renewal{Router: string(s.options.Name), SeenIndex: s.state.GetRecoveryIndex(), EpochRecord: record}
	batch := &controlv1.RenewLeases{Renewals: []*controlv1.Renewal{report}}
	isAppended := s.propose(proposal{entry: &controlv1.Entry{Operation: &controlv1.Entry_RenewLeases{RenewLeases: batch}}})
	if isAppended {
		s.records.proposed = record
	}
}

// proposeRecordedMembers registers the routers, workers and origins that only the lost log had
// or had changed, so that recovery waits for them too. The idempotency key keeps a later
// leader from adding those that the operator has removed since.
func (s step) proposeRecordedMembers() {
	if s.records.registryRank == s.records.proposedRegistryRank || isPending(s.leader, (*controlv1.Entry).GetCommand) {
		return
	}
	recorded := &controlv1.Registry{LogIndex: s.records.registry.GetLogIndex(), Lineage: s.records.registry.GetLineage(), Members: s.listRecordedMembers()}
	if restore := s.state.NewMemberRestore(recorded, s.records.registryRank, s.listDroppedNodes()); restore != nil {
		command := &controlv1.Command{
			IdempotencyKey: fmt.Sprintf("recovery-%d-registry-%d", s.state.GetRecoveryIndex(), s.records.registry.GetLogIndex()),
			Operation:      &controlv1.Command_AddNodes{AddNodes: restore},
		}
		if hasOrigins := s.records.registryRank%2 == 1; hasOrigins {
			command.IdempotencyKey += "-with-origins"
		}
		if isAppended := s.propose(proposal{entry: &controlv1.Entry{Operation: &controlv1.Entry_Command{Command: command}}}); !isAppended {
			return
		}
	}
	s.records.proposedRegistryRank = s.records.registryRank
}

// listDroppedNodes returns the nodes that an older record has restored, and that the routers' newest registry lacks. A registry without a
// lineage can lack every origin. FinishRecovery records the departure of an ephemeral worker.
func (l *leader) listDroppedNodes() []string {
	return slices.DeleteFunc(slices.Clone(l.state.GetRecovery().GetRestoredNodes()), func(name string) bool {
		return l.records.registry.GetLineage() == nil || controlapi.FindMember(l.records.registry, name) != nil ||
			l.records.hasRegistered[name] || controlapi.FindMember(l.getRegistry(), name).GetEphemeral()
	})
}

// namePattern finds the first node name, or list of names, in the arguments of an audit record.
var namePattern = regexp.MustCompile(`\bnames?=([^ }]*)`)

// listNamesAfter returns the names in the selected commands that follow logIndex. It reads
// the audit log, because an earlier leader may have confirmed them.
func (c *Coordinator) listNamesAfter(logIndex uint64, isSelected func(*controlv1.Change) bool) map[string]bool {
	isListed := map[string]bool{}
	for _, change := range slices.Backward(c.state.ListChanges()) {
		if change.GetLogIndex() <= logIndex {
			break
		}
		if match := namePattern.FindStringSubmatch(change.GetArguments()); match != nil && isSelected(change) {
			for name := range strings.SplitSeq(match[1], ",") {
				isListed[name] = true
			}
		}
	}
	return isListed
}

// listRecordedMembers returns the members of the routers' newest registry. A command with a higher log index is later than that registry, also in
// a reverted group. So it omits the nodes that were removed or have joined since, and keeps the site, address and slots that a node has registered since,
// and the drain that an operator has set during the recovery.
func (l *leader) listRecordedMembers() (members []*controlv1.Member) {
	logIndex := min(l.records.registry.GetLogIndex(), l.state.GetRecoveryIndex())
	isRegistration := func(change *controlv1.Change) bool { return change.GetOperation() == "register_node" }
	hasRegistered := l.listNamesAfter(logIndex, isRegistration)
	isDecided := l.listNamesAfter(logIndex, func(change *controlv1.Change) bool {
		return isRegistration(change) && strings.Contains(change.GetArguments(), "join=true") || change.GetOperation() == "remove_node" || change.GetOperation() == "remove_nodes"
	})
	// The audit log truncates a long list of names, and a removed site can have nodes that only the lost log had.
	for _, name := range l.state.GetRecovery().GetRemovedNodes() {
		isDecided[name] = true
	}
	isRemovedSite := l.listNamesAfter(logIndex, func(change *controlv1.Change) bool { return change.GetOperation() == "remove_site" })
	hasDrainCommand := l.listNamesAfter(l.state.GetRecoveryIndex(), func(change *controlv1.Change) bool { return strings.Contains(change.GetOperation(), "drain_node") })
	for _, member := range l.records.registry.GetMembers() {
		name := member.GetName()
		existing := controlapi.FindMember(l.getRegistry(), name)
		if existing != nil && (hasRegistered[name] || l.records.hasRegistered[name]) && bytes.Equal(existing.GetKeySha256(), member.GetKeySha256()) {
			member = proto.CloneOf(member)
			member.Site, member.Address, member.Slots = existing.GetSite(), existing.GetAddress(), existing.GetSlots()
		}
		// IsSettled covers the workers of a list that the audit log has truncated.
		if existing != nil && (hasDrainCommand[name] || existing.GetDrained() && existing.GetRole() == string(core.RoleWorker) && l.state.IsSettled(name)) {
			member = proto.CloneOf(member)
			member.Drained = existing.GetDrained()
		}
		if !isDecided[name] && !isRemovedSite[member.GetSite()] {
			members = append(members, member)
		}
	}
	return members
}

// needsWorkerRecords reports whether some router may have served an epoch that it
// has not reported: it is lost, or it restarted, perhaps on an erased or restored disk.
func (l *leader) needsWorkerRecords() bool {
	return l.state.GetRecovery().GetHasRemovedRouter() || slices.ContainsFunc(l.state.ListSites(), func(site state.Site) bool {
		hasUnknownRouters := len(site.Routers) == 0 && len(site.Workers) > 0
		return hasUnknownRouters || slices.ContainsFunc(site.Routers, func(router string) bool { return !l.records.isComplete[router] })
	})
}

func (l *leader) listUnreportedWorkers() []string {
	if !l.needsWorkerRecords() {
		return nil
	}
	departed := l.state.ListLostDepartures(l.records.registry)
	return slices.DeleteFunc(l.listUnreportedMembers(core.RoleWorker), func(worker string) bool { return slices.Contains(departed, worker) })
}

// ListAwaitedWorkers returns the workers that the current recovery waits for.
func (c *Coordinator) ListAwaitedWorkers() (workers []core.Member) {
	if c.leader == nil || !c.state.IsRecovering() {
		return nil
	}
	for _, name := range c.leader.listUnreportedWorkers() {
		workers = append(workers, controlapi.DecodeMember(controlapi.FindMember(c.getRegistry(), name)))
	}
	return workers
}

// listUnreportedControls returns the control nodes that missed the override, if every record of an epoch
// that some router served may be lost. A record on disk proves nothing, because it can be an older copy.
func (l *leader) listUnreportedControls() []string {
	if !l.state.GetRecovery().GetHasRemovedRouter() && !slices.ContainsFunc(l.state.ListSites(), func(site state.Site) bool {
		return len(site.Routers) > 0 && !l.hasRunningWitness(site)
	}) {
		return nil
	}
	return l.listUnreportedMembers(core.RoleControl)
}

// hasRunningWitness reports whether a router or a worker of site has run since before the loss.
func (l *leader) hasRunningWitness(site state.Site) bool {
	return slices.ContainsFunc(site.Routers, func(router string) bool { return l.records.isComplete[router] }) ||
		slices.ContainsFunc(site.Workers, func(worker string) bool { return l.records.hasKeptRunning[worker] })
}

// listUnreportedOrigins returns the origins whose revocations are missing, if every router and worker may have lost its own.
func (l *leader) listUnreportedOrigins() (names []string) {
	if slices.ContainsFunc(l.state.ListSites(), l.hasRunningWitness) {
		return nil
	}
	for _, origin := range controlapi.ListMembers(l.getRegistry(), core.RoleOrigin) {
		if !l.records.hasRevocations[origin.Name] && !l.state.IsSettled(string(origin.Name)) {
			names = append(names, string(origin.Name))
		}
	}
	return names
}

func (l *leader) listUnreportedMembers(role core.Role) (names []string) {
	for _, member := range controlapi.ListMembers(l.getRegistry(), role) {
		name := string(member.Name)
		hasReported := l.records.isComplete[name] && l.records.hasRevocations[member.Name]
		if member.Name != l.options.Name && !hasReported && !l.state.IsSettled(name) {
			names = append(names, name)
		}
	}
	return names
}

// listRunningRouters returns the routers that answer this leader and have not seen the recovery. No drain or removal ends the wait for them.
func (l *leader) listRunningRouters() (names []string) {
	for _, router := range slices.Sorted(maps.Keys(l.records.runningRouters)) {
		names = append(names, string(router))
	}
	return names
}

// describeUnreportedNodes returns "" once recovery has every record that it needs.
func (l *leader) describeUnreportedNodes() string {
	const format = "waiting for the highest epoch and the revocations of %s %s: start them, or run `gulmora node %s NAME` or `gulmora site drain SITE` for those that are lost and stay stopped"
	if routers := slices.DeleteFunc(l.state.ListUnreportedRouters(), l.records.groups.isDeferred); len(routers) > 0 {
		return fmt.Sprintf(format, "routers", joinFirst(routers, ", "), "drain")
	}
	if routers := l.listRunningRouters(); len(routers) > 0 {
		return fmt.Sprintf("routers %s run but have not reported, so other control nodes may still grant them leases: stop those control nodes, or the routers", joinFirst(routers, ", "))
	}
	if workers := l.listUnreportedWorkers(); len(workers) > 0 {
		return fmt.Sprintf(format, "workers", joinFirst(workers, ", "), "drain")
	}
	if controls := l.listUnreportedControls(); len(controls) > 0 {
		return fmt.Sprintf(format, "control nodes", joinFirst(controls, ", "), "remove")
	}
	if sources := l.listPendingSources(); len(sources) > 0 {
		return "waiting for the revocations of nodes " + joinFirst(sources, ", ")
	}
	if origins := l.listUnreportedOrigins(); len(origins) > 0 {
		return fmt.Sprintf("waiting for the revocations of origins %s: start them, or run `gulmora node remove NAME` for those that are lost", joinFirst(origins, ", "))
	}
	return ""
}

func (l *leader) getCollectionWait(now clock.Instant) time.Duration {
	if !l.needsWorkerRecords() {
		return 0
	}
	return l.electedAt.Add(recordCollectionPeriod).Sub(now)
}

// getLeaseWait returns the time until every lease of the lost log has expired.
func (l *leader) getLeaseWait(now clock.Instant) time.Duration {
	reportedTTL := l.state.GetRecovery().GetEpochRecord().GetTtlLimit().GetTtl().AsDuration()
	longestTTL := max(l.state.GetFenceDelay(), l.config.LeaseTTL, reportedTTL)
	return l.fenceAppendedAt.Add(l.config.toUpperBound(longestTTL)).Sub(now)
}

// describeRecovery returns what recovery waits for, or "" outside recovery.
func (l *leader) describeRecovery(now clock.Instant) string {
	if !l.state.IsRecovering() {
		return ""
	}
	if err := l.checkRecoverySource(); err != nil {
		return err.Error()
	}
	if description := cmp.Or(l.describeUnreportedNodes(), l.describeUnsealedRouters()); description != "" {
		return description
	}
	leaseWait := max(l.getLeaseWait(now), l.getExtensionWait(now), 0)
	if wait := l.getCollectionWait(now); wait > leaseWait {
		return fmt.Sprintf("waiting %v for the highest epoch of drained and unregistered nodes", wait.Round(time.Second))
	}
	return fmt.Sprintf("waiting %v for earlier leases to expire", leaseWait.Round(time.Second))
}
