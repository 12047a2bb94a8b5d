package controlapi

import (
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	assignmentBits     = 2
	assignmentMask     = 1<<assignmentBits - 1
	assignmentsPerByte = 8 / assignmentBits
)

// GetBarrierPosition returns the position of desired's latest barrier, as far as IsAncestor reads it.
func GetBarrierPosition(desired *controlv1.DesiredState) *controlv1.HistoryPosition {
	lineage, logIndex := desired.GetLineage(), desired.GetFencing().GetBarrierIndex()
	return &controlv1.HistoryPosition{GroupId: lineage.GetGroupId(), LeaderId: FindBranch(lineage, logIndex).GetLeaderId(), LogIndex: logIndex}
}

// listAssignableVersions is indexed by the codes of DesiredState.FleetAssignments.
func listAssignableVersions(desired *controlv1.DesiredState) [assignmentMask + 1]*controlv1.Version {
	return [...]*controlv1.Version{nil, desired.GetCurrent(), desired.GetPrevious(), desired.GetTarget()}
}

// PackAssignments returns DesiredState.FleetAssignments for a state that has its registry and the assignments of all sites.
func PackAssignments(desired *controlv1.DesiredState) []byte {
	if len(desired.GetAssignments()) == 0 || len(desired.GetFencing().GetWitnesses()) == 0 {
		return nil
	}
	members, versions := desired.GetRegistry().GetMembers(), listAssignableVersions(desired)
	packed := make([]byte, (len(members)+assignmentsPerByte-1)/assignmentsPerByte)
	for index, member := range members {
		name := desired.GetAssignments()[member.GetName()]
		for code, version := range versions {
			if version != nil && version.GetName() == name {
				packed[index/assignmentsPerByte] |= byte(code) << (index % assignmentsPerByte * assignmentBits)
				break
			}
		}
	}
	return packed
}

// UnpackAssignments returns DesiredState.Assignments for site, from a state that has its registry.
func UnpackAssignments(desired *controlv1.DesiredState, site core.SiteName) map[string]string {
	members, packed, versions := desired.GetRegistry().GetMembers(), desired.GetFleetAssignments(), listAssignableVersions(desired)
	assignments := map[string]string{}
	for index, member := range members[:min(len(members), len(packed)*assignmentsPerByte)] {
		code := packed[index/assignmentsPerByte] >> (index % assignmentsPerByte * assignmentBits) & assignmentMask
		if version := versions[code]; version != nil && member.GetSite() == string(site) {
			assignments[member.GetName()] = version.GetName()
		}
	}
	return assignments
}
