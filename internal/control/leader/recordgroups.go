package leader

import (
	"fmt"

	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/controlapi"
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
// only the limits on epochs and TTLs: they cannot change what clients get.
func (l *leader) filterRecord(node string, role core.Role, record *controlv1.EpochRecord) (usable *controlv1.EpochRecord, isFleetRecord bool) {
	groups, groupID := &l.records.groups, getRecordGroupID(record)
	if l.isFleetGroup(groupID) {
		delete(groups.deferred, node)
		if groupID != 0 && role != core.RoleControl && l.isOwnVote(record.GetServing().GetPosition()) {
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
	groups := &l.records.groups
	if groupID, isOther := l.selectRecordedGroup(); isOther || l.hasNoVersions() {
		groups.adoptedID = groupID
	}
	deferredRecords := groups.deferred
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

// selectRecordedGroup is selectFleetGroup for the records so far.
func (l *leader) selectRecordedGroup() (groupID uint64, isOther bool) {
	var votes []groupVote
	for _, deferred := range l.records.groups.deferred {
		votes = append(votes, groupVote{deferred.record.GetServing().GetPosition(), deferred.role == core.RoleRouter})
	}
	return l.selectFleetGroup(len(l.records.groups.ownNodes), votes)
}

// checkRecoverySource fails if the current recovery must not end, because its state would replace the fleet's keys and delete its versions.
func (l *leader) checkRecoverySource() error {
	if err := l.checkRecoveryRequester(); err != nil || !l.state.IsRecovering() || len(l.records.groups.deferred) == 0 {
		return err
	}
	if hasProvisionalGroupID(l.state) || !l.state.IsRestoring() {
		return nil
	}
	if groupID, isOther := l.selectRecordedGroup(); isOther {
		return newForeignBackupError(l.state.GetDesiredState().GetLineage().GetGroupId(), groupID)
	}
	return nil
}

// hasProvisionalGroupID reports whether the current recovery began from a state below cluster version 4. That has no
// group ID, and the one that it gets during the recovery says nothing about its fleet.
func hasProvisionalGroupID(current *state.State) bool {
	lineage := current.GetDesiredState().GetLineage()
	return current.IsRecovering() && lineage.GetRecoveryIndex() == 0 && controlapi.FindBranch(lineage, current.GetRecoveryIndex()) == nil
}

// newForeignBackupError explains the refusal of a backup from backupGroupID, in a fleet whose records come from fleetGroupID.
func newForeignBackupError(backupGroupID, fleetGroupID uint64) error {
	return fmt.Errorf("the backup comes from control group %016x, but the routers and workers have served group %016x: run `gulmora quorum restore FILE` "+
		"with this fleet's backup, or stop those nodes and delete their epoch.json to discard their history", backupGroupID, fleetGroupID)
}
