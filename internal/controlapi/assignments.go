package controlapi

import (
	"cmp"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// FindAssignment returns the version that the leader has assigned to worker, or nil.
// An assignment ends when the desired state no longer names its version.
func FindAssignment[Name ~string](desired *controlv1.DesiredState, worker Name) *controlv1.Version {
	name := desired.GetAssignments()[string(worker)]
	for _, version := range []*controlv1.Version{desired.GetCurrent(), desired.GetPrevious(), desired.GetTarget()} {
		if version.GetName() == name {
			return version
		}
	}
	return nil
}

// GetResidentVersion returns the version that worker loads if it can hold only one.
func GetResidentVersion[Name ~string](desired *controlv1.DesiredState, worker Name) *controlv1.Version {
	var outgoing *controlv1.Version
	if IsCutoverPending(desired) {
		outgoing = desired.GetPrevious()
	}
	return cmp.Or(FindAssignment(desired, worker), outgoing, desired.GetCurrent(), desired.GetTarget())
}
