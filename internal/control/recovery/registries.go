package recovery

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// recordedRegistry is the registry on the disks of one or more routers.
type recordedRegistry struct {
	registry *controlv1.Registry
	// isKnown means that the surviving state has all of its changes.
	isKnown bool
}

// addRegistry uses servingPosition, from the same record, if registry has no lineage.
func (c *Collector) addRegistry(registry *controlv1.Registry, servingPosition *controlv1.HistoryPosition) {
	header := controlapi.GetRegistryHeader(registry)
	isSame := func(other recordedRegistry) bool {
		return proto.Equal(controlapi.GetRegistryHeader(other.registry), header)
	}
	if registry.GetLogIndex() == 0 || slices.ContainsFunc(c.registries, isSame) {
		return
	}
	position, current := servingPosition, c.getState()
	if registry.GetLineage() != nil {
		position = controlapi.GetPosition(nil, &controlv1.DesiredState{LogIndex: registry.GetLogIndex(), Lineage: registry.GetLineage()})
	}
	// The log index alone does not tell, because a reverted group can outrun the history that it has lost.
	isKnown := registry.GetLogIndex() <= current.GetRecovery().GetRegistryIndex() && controlapi.IsAncestor(position, current.GetDesiredState())
	c.registries = append(c.registries, recordedRegistry{registry, isKnown})
}

// NewAdoption returns nil if the state has the result of selectRegistry.
func (c *Collector) NewAdoption() *controlv1.AdoptRegistry {
	recovery := c.getState().GetRecovery()
	if selected := c.selectRegistry(); selected != recovery.GetRestoredRegistry() {
		return &controlv1.AdoptRegistry{RecoveryIndex: recovery.GetLogIndex(), Registry: selected}
	}
	return nil
}

// selectRegistry returns the newest registry, among those with unknown changes whose log has lost no entry of another's. It returns nil if there is none.
// The one that the state has adopted takes part, because an earlier leader may have had it from a router that this one does not reach.
func (c *Collector) selectRegistry() (selected *controlv1.Registry) {
	current, candidates := c.getState(), c.registries
	if adopted := current.GetRecovery().GetRestoredRegistry(); adopted != nil {
		candidates = slices.Concat([]recordedRegistry{{registry: adopted}}, candidates)
	}
	// The state of an override is no evidence, because it can have entries that never committed.
	if len(candidates) > 0 && current.IsRestoring() {
		candidates = slices.Concat(candidates, []recordedRegistry{{registry: c.getSurvivingHeader(), isKnown: true}})
	}
	for _, candidate := range candidates {
		isReverted := slices.ContainsFunc(candidates, func(other recordedRegistry) bool {
			return controlapi.HasLostEntries(candidate.registry, other.registry)
		})
		if !candidate.isKnown && !isReverted && compareRegistries(candidate.registry, selected) > 0 {
			selected = candidate.registry
		}
	}
	return selected
}

// compareRegistries orders two copies of one registry by how much of it their routers' binaries record.
func compareRegistries(first, second *controlv1.Registry) int {
	getCompleteness := func(registry *controlv1.Registry) int {
		switch {
		case registry.GetIsWhole():
			return 2
		case registry.GetLineage() != nil:
			return 1
		default:
			return 0
		}
	}
	return cmp.Or(cmp.Compare(first.GetLogIndex(), second.GetLogIndex()), cmp.Compare(getCompleteness(first), getCompleteness(second)))
}

// getSurvivingHeader returns the log index and lineage of the registry from which the recovery began.
func (c *Collector) getSurvivingHeader() *controlv1.Registry {
	logIndex, branches := c.getState().GetRecovery().GetRegistryIndex(), c.getState().GetDesiredState().GetLineage().GetBranches()
	branches = slices.DeleteFunc(slices.Clone(branches), func(branch *controlv1.Branch) bool { return branch.GetFirstIndex() > logIndex })
	return &controlv1.Registry{LogIndex: logIndex, Lineage: &controlv1.Lineage{Branches: branches}}
}
