package state

import (
	"fmt"
	"maps"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// assignWorkers is the only way in which a worker leaves a version that admits requests.
func (t transition) assignWorkers(assign *controlv1.AssignWorkers) error {
	if incomingID := t.GetIncomingRollout().GetId(); assign.GetRolloutId() != incomingID {
		return fmt.Errorf("the assignments are for rollout %d, and the one in progress is %d", assign.GetRolloutId(), incomingID)
	}
	if len(assign.GetChanges()) == 0 || len(t.desired.GetAssignments()) == 0 {
		t.desired.Assignments = assign.GetChanges()
	} else {
		maps.Copy(t.desired.Assignments, assign.GetChanges())
	}
	t.stampDesiredState()
	return nil
}

// dropEndedAssignments must run before a version becomes the target. An earlier
// rollout's assignments to that version would otherwise apply again.
func (t transition) dropEndedAssignments() {
	maps.DeleteFunc(t.desired.GetAssignments(), func(worker, _ string) bool { return controlapi.FindAssignment(t.desired, worker) == nil })
}

// copyAssignments gives desired the assignments of site's workers.
func (s *State) copyAssignments(desired *controlv1.DesiredState, name core.SiteName) {
	index, found := searchSites(s.sites, string(name))
	if !found || len(s.desired.GetAssignments()) == 0 {
		return
	}
	desired.Assignments = map[string]string{}
	for _, worker := range s.sites[index].Workers {
		if version, isAssigned := s.desired.GetAssignments()[worker]; isAssigned {
			desired.Assignments[worker] = version
		}
	}
}

// markJoiningWorkers keeps the workers that edited adds to a serving fleet
// outside the gate. It must run before edited replaces the registry.
func (t transition) markJoiningWorkers(edited *controlv1.Registry) {
	if t.desired.GetEpoch() == 0 || t.IsRecovering() || t.GetClusterVersion() < core.ClusterVersion3 {
		return
	}
	for _, member := range edited.GetMembers() {
		if hasRole(member, core.RoleWorker) && controlapi.FindMember(t.desired.GetRegistry(), member.GetName()) == nil {
			member.Joining = true
		}
	}
}

func (t transition) completeJoin(join *controlv1.CompleteJoin) error {
	return t.editRegistry(func(registry *controlv1.Registry) error {
		for _, name := range join.GetWorkers() {
			if member := controlapi.FindMember(registry, name); member != nil {
				member.Joining = false
			}
		}
		// A worker that is running after all clears the mark, and keeps its links meanwhile.
		for _, name := range join.GetReplacedWorkers() {
			if member := controlapi.FindMember(registry, name); member.GetEphemeral() {
				member.Leaving = true
			}
		}
		return nil
	})
}
