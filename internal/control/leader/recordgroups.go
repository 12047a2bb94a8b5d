package leader

import (
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// recordGroups keeps the records of another fleet out of a recovery. A record of another control group is
// either foreign or the fleet's history from before this group was founded, so it waits until every node has reported.
type recordGroups struct {
	// ownNodes has the routers and workers whose records come from this control group.
	ownNodes map[string]bool
	// deferred has the records of other groups by node name, and is empty once isResolved.
	deferred   map[string]deferredRecord
	isResolved bool
	// adoptedID is the other group whose records count, or 0.
	adoptedID uint64
}

type deferredRecord struct {
	role   core.Role
	record *controlv1.EpochRecord
}

func (g recordGroups) isDeferred(node string) bool { return g.deferred[node].record != nil }

func getRecordGroupID(record *controlv1.EpochRecord) uint64 {
	return record.GetServing().GetPosition().GetGroupId()
}

// isFleetGroup is true for 0, the ID in an empty record and below cluster version 4.
func (l *leader) isFleetGroup(groupID uint64) bool {
	return groupID == 0 || groupID == l.records.groups.adoptedID || groupID == l.state.GetDesiredState().GetLineage().GetGroupId()
}

// filterRecord returns the part of node's record that the recovery may use now. Of another group, that is
// only the limits on epochs and TTLs: they cannot change what clients get, and the node accepts only a higher epoch.
func (l *leader) filterRecord(node string, role core.Role, record *controlv1.EpochRecord) (usable *controlv1.EpochRecord, isFleetRecord bool) {
	groups, groupID := &l.records.groups, getRecordGroupID(record)
	if l.isFleetGroup(groupID) {
		delete(groups.deferred, node)
		if groupID != 0 && role != core.RoleControl {
			groups.ownNodes[node] = true
		}
		return record, true
	}
	if !groups.isResolved {
		groups.deferred[node] = deferredRecord{role, record}
	}
	return &controlv1.EpochRecord{HighestEpoch: record.GetHighestEpoch(), TtlLimit: record.GetTtlLimit()}, false
}

// resolveDeferredRecords selects the fleet's group, and collects its records. Routers repeat theirs, with their keys.
func (l *leader) resolveDeferredRecords() {
	groups, otherCounts := &l.records.groups, map[uint64]int{}
	deferredRecords, ownCount := groups.deferred, len(groups.ownNodes)
	for _, deferred := range deferredRecords {
		otherCounts[getRecordGroupID(deferred.record)]++
	}
	if groupID, isOther := l.selectFleetGroup(ownCount, otherCounts); isOther || l.hasNoVersions() {
		groups.adoptedID = groupID
	}
	groups.deferred, groups.isResolved = nil, true
	for node, deferred := range deferredRecords {
		switch {
		case !l.isFleetGroup(getRecordGroupID(deferred.record)):
			l.options.Logger.Warn("epoch record of another fleet ignored", "source", node)
		case deferred.role == core.RoleWorker:
			l.collectWorkerRecord(node, deferred.record)
		case deferred.role == core.RoleControl:
			l.collectControlRecord(node, deferred.record)
		}
	}
}
