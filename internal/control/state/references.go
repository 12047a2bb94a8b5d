package state

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func (t transition) updateReferences(update *controlv1.UpdateReferences) error {
	if err := t.RequireClusterVersion(core.ClusterVersion6, "the reference table"); err != nil {
		return err
	}
	if len(update.GetRoles()) > 0 {
		if err := t.editRegistry(func(registry *controlv1.Registry) error {
			for name, isReference := range update.GetRoles() {
				if member := controlapi.FindMember(registry, name); hasRole(member, core.RoleWorker) {
					member.Reference = isReference
				}
			}
			return nil
		}); err != nil {
			return err
		}
	}
	for _, record := range update.GetRecords() {
		others := slices.DeleteFunc(slices.Clone(t.desired.GetReferenceTable()), func(earlier *controlv1.ScopeRecord) bool {
			return proto.Equal(earlier.GetScope(), record.GetScope())
		})
		t.desired.ReferenceTable = appendBounded(others, record, controlapi.MaxScopeCount)
	}
	// No leader judges a check of cluster version 5 any more. Its verdicts remain for the workers of that version.
	t.desired.SwapCheck = nil
	t.stampDesiredState()
	return nil
}

// getServingCapacity returns the capacity in renewal. A router of cluster version 5 may have counted the site's reference workers as verified.
func (s Site) getServingCapacity(renewal *controlv1.Renewal) *controlv1.SiteCapacity {
	if s.ReferenceSlots == 0 || renewal.GetClusterVersion() >= core.ClusterVersion6 || renewal.GetCapacity() == nil {
		return renewal.GetCapacity()
	}
	capacity := proto.CloneOf(renewal.GetCapacity())
	capacity.VerifiedSlots = max(capacity.GetVerifiedSlots()-s.ReferenceSlots, 0)
	return capacity
}
