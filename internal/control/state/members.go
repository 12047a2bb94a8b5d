package state

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	// MaxMemberCount is the size limit of a fleet.
	MaxMemberCount = 16384
	// MaxSlotCount is the limit of one worker's registered slots.
	MaxSlotCount = 1 << 24
)

// Site summarizes the members that have one site name.
type Site struct {
	Name      string
	IsDrained bool
	// RegisteredSlots includes dead and drained workers, but no joining ones.
	RegisteredSlots int64
	// UndrainedSlots is 0 for a drained site.
	UndrainedSlots int64
	// ReferenceSlots are those of the workers with Member.reference. No other sum includes them.
	ReferenceSlots   int64
	HasJoiningWorker bool
	Regions          controlapi.SiteRegions
	// Routers and Workers are sorted.
	Routers, Workers []string
}

// ListSites returns the sites, sorted by name.
func (s *State) ListSites() []Site { return s.sites }

func listSites(registry *controlv1.Registry) []Site {
	var sites []Site
	for _, member := range registry.GetMembers() {
		index, found := searchSites(sites, member.GetSite())
		if !found {
			sites = slices.Insert(sites, index, Site{Name: member.GetSite(), IsDrained: slices.Contains(registry.GetDrainedSites(), member.GetSite())})
		}
		site := &sites[index]
		site.RegisteredSlots += controlapi.GetGateSlots(member)
		if !controlapi.IsDrained(registry, member) {
			site.UndrainedSlots += controlapi.GetGateSlots(member)
		}
		if hasRole(member, core.RoleWorker) {
			site.Workers = append(site.Workers, member.GetName())
			site.HasJoiningWorker = site.HasJoiningWorker || member.GetJoining()
		}
		if member.GetReference() {
			site.ReferenceSlots += member.GetSlots()
		}
		if hasRole(member, core.RoleRouter) {
			site.Routers, site.Regions = append(site.Routers, member.GetName()), site.Regions.Add(member)
		}
	}
	return sites
}

func searchSites(sites []Site, name string) (index int, found bool) {
	return slices.BinarySearchFunc(sites, name, func(site Site, name string) int { return cmp.Compare(site.Name, name) })
}

func hasRole(member *controlv1.Member, role core.Role) bool { return member.GetRole() == string(role) }

// editRegistry replaces the registry with an edited copy, unless edit fails.
func (t transition) editRegistry(edit func(*controlv1.Registry) error) error {
	registry := proto.CloneOf(t.desired.GetRegistry())
	if err := edit(registry); err != nil {
		return err
	}
	if len(controlapi.ListMembers(registry, core.RoleControl)) == 0 {
		return errors.New("the fleet must keep at least one control node")
	}
	t.settlePendingRevocations(registry)
	t.recordRecoveryRemovals(registry)
	t.markJoiningWorkers(registry)
	t.recordSiteChanges(registry)
	registry.LogIndex = t.index
	t.recordRemovedNodes(t.desired.GetRegistry(), registry)
	t.recordFormerKeys(t.desired.GetRegistry(), registry)
	earlierSites := t.sites
	t.desired.Registry, t.sites = registry, listSites(registry)
	t.markRemovedSitesUntried(earlierSites)
	t.markNewSitesUntried()
	t.stampDesiredState()
	return nil
}

func (t transition) addNodes(members []*controlv1.Member) error {
	return t.editRegistry(func(registry *controlv1.Registry) error {
		for _, member := range members {
			if err := insertMember(registry, member); err != nil {
				return err
			}
		}
		for _, member := range members {
			t.unmarkRestoredNodes(member.GetName())
		}
		return nil
	})
}

// ValidateMember returns why the registry would refuse member's fields, or nil.
func ValidateMember(member core.Member) error {
	if err := member.Validate(); err != nil {
		return err
	}
	if member.SlotCount > MaxSlotCount {
		return fmt.Errorf("node %s: slots is %d, above the limit of %d", member.Name, member.SlotCount, MaxSlotCount)
	}
	if len(member.Address) > maxTextLength {
		return fmt.Errorf("node %s: address has %d bytes, above the limit of %d", member.Name, len(member.Address), maxTextLength)
	}
	return nil
}

func newConflictError(existing core.Member) error {
	return fmt.Errorf("node %s is already registered as a %s in %s at %s with %d slots: run `gulmora node remove %[1]s` first",
		existing.Name, existing.Role, existing.Site, existing.Address, existing.SlotCount)
}

func insertMember(registry *controlv1.Registry, message *controlv1.Member) error {
	member := controlapi.DecodeMember(message)
	if err := ValidateMember(member); err != nil {
		return err
	}
	index, found := controlapi.SearchMembers(registry, message.GetName())
	if found {
		existing := controlapi.DecodeMember(registry.GetMembers()[index])
		member.Region = cmp.Or(member.Region, existing.Region) // A router registers its region itself.
		if existing != member {
			return newConflictError(existing)
		}
		return nil
	}
	if len(registry.GetMembers()) >= MaxMemberCount {
		return fmt.Errorf("node %s: the fleet has reached its limit of %d nodes", member.Name, MaxMemberCount)
	}
	registry.Members = slices.Insert(registry.Members, index, message)
	return nil
}

// removeNodes also accepts the names of ephemeral workers that have left, and keeps them from returning.
func (t transition) removeNodes(names ...string) error {
	err := t.deleteMembers(names...)
	if err == nil {
		t.forgetDepartedWorkers(names...)
	}
	return err
}

func (t transition) deleteMembers(names ...string) error {
	return t.editRegistry(func(registry *controlv1.Registry) error {
		for _, name := range names {
			if index, found := controlapi.SearchMembers(registry, name); found {
				registry.Members = slices.Delete(registry.Members, index, index+1)
			} else if !slices.Contains(t.ListDepartedWorkers(), name) {
				return newUnknownNodeError(name)
			}
		}
		undrainEmptySites(registry)
		return nil
	})
}

func (t transition) drainNodes(isDrained bool, names ...string) error {
	return t.editRegistry(func(registry *controlv1.Registry) error {
		for _, name := range names {
			member := controlapi.FindMember(registry, name)
			if member == nil {
				return newUnknownNodeError(name)
			}
			if !hasRole(member, core.RoleWorker) && !hasRole(member, core.RoleRouter) {
				return fmt.Errorf("node %s has the role %s: only workers and routers can be drained", name, member.GetRole())
			}
			member.Drained = isDrained
		}
		if isDrained {
			t.excludeFromRecovery(func(member *controlv1.Member) bool { return slices.Contains(names, member.GetName()) })
		}
		return nil
	})
}

func (t transition) drainSite(drain *controlv1.DrainSite) error {
	site, err := t.getSite(drain.GetName())
	if err != nil {
		return err
	}
	return t.editRegistry(func(registry *controlv1.Registry) error {
		registry.DrainedSites = slices.DeleteFunc(registry.DrainedSites, func(site string) bool { return site == drain.GetName() })
		if drain.GetDrained() {
			registry.DrainedSites = insertSorted(registry.DrainedSites, drain.GetName())
			t.excludeFromRecovery(func(member *controlv1.Member) bool { return member.GetSite() == site.Name })
		}
		return nil
	})
}

func (t transition) removeSite(removal *controlv1.RemoveSite) error {
	name := removal.GetName()
	site, err := t.getSite(name)
	if err != nil {
		return err
	}
	if !site.IsDrained {
		return fmt.Errorf("%s is not drained: run `gulmora site drain %[1]s` first", name)
	}
	err = t.editRegistry(func(registry *controlv1.Registry) error {
		registry.Members = slices.DeleteFunc(registry.Members, func(member *controlv1.Member) bool { return member.GetSite() == name })
		undrainEmptySites(registry)
		return nil
	})
	if err != nil {
		return err
	}
	t.forgetDepartedWorkers()
	if removal.GetIsStopped() {
		t.markWitnessesStopped(func(member *controlv1.WitnessMember) bool { return member.GetSite() == name })
	}
	mayLackNodes := t.IsRecovering() || t.desired.GetLineage().GetRecoveryIndex() != 0 || t.wasOverridden()
	if mayLackNodes && t.GetClusterVersion() >= core.ClusterVersion5 {
		t.snapshot.RemovedSites = insertSorted(t.snapshot.GetRemovedSites(), name)
	}
	return nil
}

// undrainEmptySites keeps a later site of the same name from starting drained.
func undrainEmptySites(registry *controlv1.Registry) {
	registry.DrainedSites = slices.DeleteFunc(registry.DrainedSites, func(site string) bool {
		return !slices.ContainsFunc(registry.GetMembers(), func(member *controlv1.Member) bool { return member.GetSite() == site })
	})
}

func (s *State) getSite(name string) (Site, error) {
	index, found := searchSites(s.sites, name)
	if !found {
		return Site{}, fmt.Errorf("site %q is not registered: `gulmora status` lists the sites", name)
	}
	return s.sites[index], nil
}

func newUnknownNodeError(name string) error {
	return fmt.Errorf("node %q is not registered: `gulmora node list` lists the nodes", name)
}

func insertSorted(set []string, element string) []string {
	index, found := slices.BinarySearch(set, element)
	if found {
		return set
	}
	return slices.Insert(set, index, element)
}
