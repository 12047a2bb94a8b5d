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
	"github.com/gulmora/gulmora/internal/lease/witness"
)

// GetFencing returns the barrier and the witnesses, or nil until a leader of cluster version 6 has set an extension limit.
func (s *State) GetFencing() *controlv1.Fencing { return s.desired.GetFencing() }

// ListWitnesses returns the entries of both witness sets. A router that is in both has two.
func (s *State) ListWitnesses() []*controlv1.WitnessMember {
	return slices.Concat(s.GetFencing().GetWitnesses(), s.GetFencing().GetPreviousWitnesses())
}

// HasWitnesses reports whether a router can have an extension. Otherwise every seal has ended.
func (s *State) HasWitnesses() bool {
	return len(s.GetFencing().GetWitnesses()) > 0 || s.IsWitnessSetChanging()
}

// IsWitnessSetChanging reports whether a quorum still needs a majority of the previous witnesses.
func (s *State) IsWitnessSetChanging() bool { return len(s.GetFencing().GetPreviousWitnesses()) > 0 }

// GetAwaitedBarrier returns the lowest barrier for whose RecordSeal the gate or a change of the witness set waits, or 0.
func (s *State) GetAwaitedBarrier() (barrierIndex uint64) {
	if !s.HasWitnesses() {
		return 0
	}
	if s.IsWitnessSetChanging() {
		barrierIndex = s.snapshot.GetWitnessChangeIndex()
	}
	for _, index := range s.snapshot.GetSuspensionIndexes() {
		if index > s.snapshot.GetSealedIndex() {
			barrierIndex = min(index, cmp.Or(barrierIndex, index))
		}
	}
	return barrierIndex
}

// IsSiteSuspended reports whether the state lets no router of the named site ask for an extension.
func (s *State) IsSiteSuspended(site string) bool {
	return s.snapshot.GetSuspensionIndexes()[site] != 0
}

// mayHaveExtension reports whether a router of the named site can have an extension, or get one.
func (s *State) mayHaveExtension(site string) bool {
	return s.HasWitnesses() && (!s.IsSiteSuspended(site) || s.snapshot.GetSealedIndex() < s.snapshot.GetSuspensionIndexes()[site])
}

// editFencing replaces the message, because responses share it.
func (t transition) editFencing(edit func(*controlv1.Fencing)) {
	fencing := proto.CloneOf(cmp.Or(t.GetFencing(), &controlv1.Fencing{BarrierIndex: t.index}))
	edit(fencing)
	t.desired.Fencing = fencing
	t.stampDesiredState()
}

// raiseBarrier keeps witnesses that have this entry from extending any earlier state.
func (t transition) raiseBarrier() {
	if t.GetFencing() != nil {
		t.editFencing(func(fencing *controlv1.Fencing) {
			fencing.BarrierIndex, fencing.FenceDelay = t.index, t.snapshot.GetFenceDelay()
		})
	}
}

// clearFencing begins a recovery, which seals every router and so needs no earlier witness set.
func (t transition) clearFencing() {
	t.desired.Fencing = nil
	t.snapshot.SealedIndex, t.snapshot.WitnessChangeIndex, t.snapshot.SuspensionIndexes = 0, 0, nil
}

// updateFencing follows every entry, so that no operation can restrict a router without a barrier.
func (t transition) updateFencing(earlierRegistry *controlv1.Registry) {
	if t.GetFencing() == nil || t.desired.GetLogIndex() != t.index {
		return
	}
	if registry := t.desired.GetRegistry(); registry != earlierRegistry && !haveEqualRestrictions(earlierRegistry, registry) {
		t.raiseBarrier()
		t.editWitnesses(func(member *controlv1.WitnessMember) {
			member.IsRemoved = member.GetIsRemoved() || !hasRole(controlapi.FindMember(registry, member.GetName()), core.RoleRouter)
		})
	}
	if t.GetIncomingRollout() == nil {
		t.readmitSites(t.GetFencing().GetSuspendedSites()...) // A suspended site could not return during an outage.
	}
	t.updateSuspensionIndexes()
}

// haveEqualRestrictions compares the keys, the credentials, the drains and the routers.
func haveEqualRestrictions(first, second *controlv1.Registry) bool {
	selectRestrictions := func(registry *controlv1.Registry) *controlv1.Registry {
		members := slices.DeleteFunc(slices.Clone(registry.GetMembers()), func(member *controlv1.Member) bool {
			return !member.GetDrained() && !hasRole(member, core.RoleRouter)
		})
		return &controlv1.Registry{Members: members, DrainedSites: registry.GetDrainedSites(), Access: registry.GetAccess()}
	}
	return proto.Equal(selectRestrictions(first), selectRestrictions(second))
}

func (t transition) editWitnesses(edit func(*controlv1.WitnessMember)) {
	t.editFencing(func(fencing *controlv1.Fencing) {
		for _, member := range slices.Concat(fencing.GetWitnesses(), fencing.GetPreviousWitnesses()) {
			edit(member)
		}
	})
}

func (t transition) updateSuspensionIndexes() {
	indexes := map[string]uint64{}
	for _, site := range t.sites {
		if slices.ContainsFunc(site.Routers, t.IsRouterInService) && !t.IsSiteWithdrawn(site.Name) && !slices.Contains(t.GetFencing().GetSuspendedSites(), site.Name) {
			continue
		}
		if indexes[site.Name] = cmp.Or(t.snapshot.GetSuspensionIndexes()[site.Name], t.index); indexes[site.Name] == t.index {
			t.raiseBarrier()
		}
	}
	t.snapshot.SuspensionIndexes = indexes
}

// IsRouterInService reports whether name is a registered router, and neither it nor its site is drained.
func (s *State) IsRouterInService(name string) bool {
	member := controlapi.FindMember(s.desired.GetRegistry(), name)
	return hasRole(member, core.RoleRouter) && !controlapi.IsDrained(s.desired.GetRegistry(), member)
}

func (t transition) setExtensionLimit(limit *controlv1.SetExtensionLimit) {
	t.editFencing(func(fencing *controlv1.Fencing) {
		fencing.ExtensionLimit, fencing.ClockRateRatio = limit.GetExtensionLimit(), limit.GetClockRateRatio()
	})
}

// CheckWitnessChange returns why no SetWitnesses entry can apply, or nil.
func (s *State) CheckWitnessChange() error {
	switch {
	case s.GetFencing() == nil:
		return errors.New("no extension limit is set")
	case s.IsWitnessSetChanging():
		return errors.New("the previous change of the witness set is not sealed")
	case !s.desired.GetClientIdsOnAnyKey() || s.desired.GetClientIdFenceIndex() != 0:
		return errors.New("the routers' rule for client IDs can still change, which waits only for holders")
	default:
		return nil
	}
}

func (t transition) setWitnesses(change *controlv1.SetWitnesses) error {
	if err := t.CheckWitnessChange(); err != nil {
		return err
	}
	if member := find(change.GetWitnesses(), func(member *controlv1.WitnessMember) bool { return !t.IsRouterInService(member.GetName()) }); member != nil {
		return fmt.Errorf("witness %s is drained, or is not a registered router", member.GetName())
	}
	if !t.HasWitnesses() {
		t.snapshot.SealedIndex = t.GetFencing().GetBarrierIndex()
	}
	t.editFencing(func(fencing *controlv1.Fencing) {
		fencing.Witnesses, fencing.PreviousWitnesses = change.GetWitnesses(), fencing.GetWitnesses()
	})
	t.snapshot.WitnessChangeIndex = t.index
	t.raiseBarrier()
	return nil
}

// recordSeal ends the change of the witness set, if the seal covers it.
func (t transition) recordSeal(seal *controlv1.RecordSeal) {
	t.snapshot.SealedIndex = max(t.snapshot.GetSealedIndex(), seal.GetBarrierIndex())
	if t.IsWitnessSetChanging() && t.snapshot.GetSealedIndex() >= t.snapshot.GetWitnessChangeIndex() {
		t.editFencing(func(fencing *controlv1.Fencing) { fencing.PreviousWitnesses = nil })
		t.raiseBarrier()
	}
}

// IsWitnessRemovedBy reports whether one of commands unregisters member.
func IsWitnessRemovedBy(member *controlv1.WitnessMember, commands ...*controlv1.Command) bool {
	return slices.ContainsFunc(commands, func(command *controlv1.Command) bool {
		return command.GetRemoveSite().GetName() == member.GetSite() || command.GetRemoveNode().GetName() == member.GetName() ||
			slices.Contains(command.GetRemoveNodes().GetNames(), member.GetName())
	})
}

// checkRemainingWitnesses refuses a command after which a set could never be sealed, and so never
// replaced. The leader's own check misses a set that was proposed and had not applied yet.
func (s *State) checkRemainingWitnesses(command *controlv1.Command) error {
	for _, set := range [][]*controlv1.WitnessMember{s.GetFencing().GetWitnesses(), s.GetFencing().GetPreviousWitnesses()} {
		remaining := slices.DeleteFunc(slices.Clone(set), func(member *controlv1.WitnessMember) bool {
			if IsWitnessRemovedBy(member, command) {
				return !member.GetIsStopped() && !command.GetRemoveSite().GetIsStopped() && (member.GetIsRemoved() || !command.GetRemoveNodes().GetAreStopped())
			}
			return !member.GetIsStopped() && member.GetIsRemoved()
		})
		if !witness.HasQuorum(&controlv1.Fencing{Witnesses: set}, func(member *controlv1.WitnessMember) bool { return slices.Contains(remaining, member) }) {
			return fmt.Errorf("this would leave %d of %d witnesses: drain those routers first, and repeat the command once the leader has replaced them", len(remaining), len(set))
		}
	}
	return nil
}

// markWitnessesStopped records an operator's statement about the matching routers, which have just been removed.
func (t transition) markWitnessesStopped(matches func(*controlv1.WitnessMember) bool) {
	if t.HasWitnesses() {
		t.editWitnesses(func(member *controlv1.WitnessMember) {
			member.IsStopped = member.GetIsStopped() || matches(member) && !t.isRegistered(member.GetName())
		})
	}
}

func (t transition) suspendSites(suspension *controlv1.SuspendSites) error {
	gate := t.EvaluateGate(0, (*controlv1.Holder).GetRenewal)
	sites := slices.DeleteFunc(slices.Clone(suspension.GetSites()), gate.IsSiteLive)
	if len(sites) == 0 || !t.HasWitnesses() || t.GetIncomingRollout() == nil {
		return fmt.Errorf("no rollout waits for the extensions of sites %v", suspension.GetSites())
	}
	t.editFencing(func(fencing *controlv1.Fencing) {
		for _, site := range sites {
			fencing.SuspendedSites = insertSorted(fencing.SuspendedSites, site)
		}
	})
	return nil
}

func (t transition) readmitSites(sites ...string) {
	isNamed := func(site string) bool { return slices.Contains(sites, site) }
	if slices.ContainsFunc(t.GetFencing().GetSuspendedSites(), isNamed) {
		t.editFencing(func(fencing *controlv1.Fencing) {
			fencing.SuspendedSites = slices.DeleteFunc(fencing.SuspendedSites, isNamed)
		})
	}
}
