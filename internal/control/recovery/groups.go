package recovery

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// GroupVote is a node's record of another control group.
type GroupVote struct {
	Position *controlv1.HistoryPosition
	IsRouter bool
}

// SelectFleetGroup returns the other control group with the most votes, and whether it outnumbers that of own, which has ownCount records.
// A record without an epoch proves little, because a node with an empty disk takes the ID of any group.
func SelectFleetGroup(own *controlv1.DesiredState, ownCount int, votes []GroupVote) (groupID uint64, isOther bool) {
	hasEpoch := func(vote GroupVote) bool { return vote.Position.GetEpoch() > 0 }
	needsEpoch, hasOwnEpoch := HasVersions(own) || slices.ContainsFunc(votes, hasEpoch), own.GetEpoch() > 0
	counts := map[uint64]int{}
	for _, vote := range votes {
		if hasEpoch(vote) || !needsEpoch {
			counts[vote.Position.GetGroupId()]++
		}
		// A new fleet may reuse a few workers' disks, but a router that has served is likely to be the fleet's own.
		if hasEpoch(vote) && vote.IsRouter && !hasOwnEpoch {
			ownCount = 0
		}
	}
	if len(counts) == 0 {
		return 0, false
	}
	groupID = slices.MaxFunc(slices.Sorted(maps.Keys(counts)), func(a, b uint64) int { return cmp.Compare(counts[a], counts[b]) })
	return groupID, counts[groupID] > ownCount || counts[groupID] == ownCount && !hasOwnEpoch
}

// IsOwnVote reports whether position, which continues own, counts for that group in SelectFleetGroup.
func IsOwnVote(own *controlv1.DesiredState, position *controlv1.HistoryPosition) bool {
	return position.GetEpoch() > 0 || position.GetLogIndex() > 0 && own.GetEpoch() == 0
}

// HasVersions reports whether a recovery from the records of another group could replace anything that clients get.
func HasVersions(own *controlv1.DesiredState) bool { return len(own.GetRegistry().GetVersions()) > 0 }

// HasProvisionalGroupID reports whether the current recovery began from a state below cluster version 4. That has no
// group ID, and the one that it gets during the recovery says nothing about its fleet.
func HasProvisionalGroupID(current *state.State) bool {
	lineage := current.GetDesiredState().GetLineage()
	return current.IsRecovering() && lineage.GetRecoveryIndex() == 0 && controlapi.FindBranch(lineage, current.GetRecoveryIndex()) == nil
}

// NewForeignBackupError explains the refusal of a backup from backupGroupID, in a fleet whose records come from fleetGroupID.
func NewForeignBackupError(backupGroupID, fleetGroupID uint64) error {
	return fmt.Errorf("the backup comes from control group %016x, but the routers and workers have served group %016x: run `gulmora quorum restore FILE` "+
		"with this fleet's backup, or stop those nodes and delete their epoch.json to discard their history", backupGroupID, fleetGroupID)
}

// groupSelection keeps the records of another fleet out of a recovery. A record of another control group is
// either foreign or the fleet's history from before this group was founded, so it waits until every node has reported.
type groupSelection struct {
	// ownNodes has the routers and workers whose records come from this control group.
	ownNodes map[string]bool
	// deferred has the records of other groups by node name, and is nil after ResolveGroups.
	deferred map[string]deferredRecord
	// adoptedID is the other group whose records count, or 0.
	adoptedID uint64
}

type deferredRecord struct {
	role   core.Role
	record *controlv1.EpochRecord
}

func (g groupSelection) isDeferred(node string) bool { return g.deferred[node].record != nil }

func getGroupID(record *controlv1.EpochRecord) uint64 {
	return record.GetServing().GetPosition().GetGroupId()
}

// isFleetGroup is true for 0, the ID in an empty record and below cluster version 4.
func (c *Collector) isFleetGroup(groupID uint64) bool {
	return groupID == 0 || groupID == c.groups.adoptedID || groupID == c.getState().GetDesiredState().GetLineage().GetGroupId()
}

// classifyRecord counts the vote of node, and reports whether its record is known to be the fleet's.
func (c *Collector) classifyRecord(node string, role core.Role, record *controlv1.EpochRecord) (isFleetRecord bool) {
	groupID := getGroupID(record)
	if c.isFleetGroup(groupID) {
		delete(c.groups.deferred, node)
		if groupID != 0 && role != core.RoleControl && IsOwnVote(c.getState().GetDesiredState(), record.GetServing().GetPosition()) {
			c.groups.ownNodes[node] = true
		}
		return true
	}
	if c.groups.deferred != nil {
		c.groups.deferred[node] = deferredRecord{role, record}
	}
	return false
}

// ResolveGroups selects the fleet's group, if any record is of another, and collects its records. Routers repeat theirs, with their keys.
func (c *Collector) ResolveGroups() {
	deferredRecords := c.groups.deferred
	if len(deferredRecords) == 0 {
		return
	}
	if groupID, isOther := c.selectRecordedGroup(); isOther || !HasVersions(c.getState().GetDesiredState()) {
		c.groups.adoptedID = groupID
	}
	c.groups.deferred = nil
	for node, deferred := range deferredRecords {
		switch {
		case !c.isFleetGroup(getGroupID(deferred.record)):
			c.logger.Warn("epoch record of another fleet ignored", "source", node)
		case deferred.role != core.RoleRouter:
			c.AddRecord(node, deferred.role, deferred.record)
		}
	}
}

// selectRecordedGroup is SelectFleetGroup for the records so far.
func (c *Collector) selectRecordedGroup() (groupID uint64, isOther bool) {
	var votes []GroupVote
	for _, deferred := range c.groups.deferred {
		votes = append(votes, GroupVote{deferred.record.GetServing().GetPosition(), deferred.role == core.RoleRouter})
	}
	return SelectFleetGroup(c.getState().GetDesiredState(), len(c.groups.ownNodes), votes)
}

// CheckSource fails if the current recovery must not end, because its state would replace the fleet's keys and delete its versions.
func (c *Collector) CheckSource() error {
	current := c.getState()
	if len(c.groups.deferred) == 0 || !current.IsRestoring() || HasProvisionalGroupID(current) {
		return nil
	}
	if groupID, isOther := c.selectRecordedGroup(); isOther {
		return NewForeignBackupError(current.GetDesiredState().GetLineage().GetGroupId(), groupID)
	}
	return nil
}
