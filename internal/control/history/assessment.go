package history

import (
	"errors"
	"maps"

	"github.com/gulmora/gulmora/internal/control/recovery"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// assessment combines the checks of all running routers.
type assessment struct {
	isLost, needsOverride bool
	// foreignNodes have the record of a control group that is not the fleet's.
	foreignNodes map[string]bool
}

// assessRouters takes one node of this control group as proof of a loss. Nodes of
// another group are proof only if that is the fleet's group: the running one was then founded again.
func (f Fleet) assessRouters() assessment {
	divergentNodes := map[string]divergence{}
	for _, router := range f.RunningRouters {
		maps.Copy(divergentNodes, router.Check.divergentNodes)
	}
	var votes []recovery.GroupVote
	result := assessment{foreignNodes: map[string]bool{}}
	for name, found := range divergentNodes {
		switch {
		case found.hasOtherGroup:
			result.foreignNodes[name] = true
			votes = append(votes, recovery.GroupVote{Position: found.position, IsRouter: found.isRouter})
		case found.isLogIntact:
			result.needsOverride = true
		default:
			result.isLost = true
		}
	}
	if len(votes) == 0 {
		return result
	}
	if _, isOther := recovery.SelectFleetGroup(f.State.GetDesiredState(), f.countContinuingNodes(divergentNodes), votes); isOther {
		return assessment{isLost: true}
	}
	return result
}

// countContinuingNodes counts the running routers and workers that have a record, and are not in divergentNodes.
func (f Fleet) countContinuingNodes(divergentNodes map[string]divergence) int {
	hasRecord := map[string]bool{}
	for name, router := range f.RunningRouters {
		hasRecord[name] = router.Check.hasRecord
		for _, worker := range router.Workers {
			hasRecord[worker.GetName()] = recovery.IsOwnVote(f.State.GetDesiredState(), controlapi.GetPosition(worker.GetEpochRecord(), nil))
		}
	}
	maps.DeleteFunc(hasRecord, func(name string, hasRecord bool) bool { return !hasRecord || divergentNodes[name].cause != nil })
	return len(hasRecord)
}

// countRouters returns how many registered routers run and have a check that matches, and how many are registered.
func (f Fleet) countRouters(matches func(*Check) bool) (matchCount, routerCount int) {
	for _, site := range f.State.ListSites() {
		routerCount += len(site.Routers)
	}
	registry := f.State.GetDesiredState().GetRegistry()
	for name, router := range f.RunningRouters {
		if router.Check.isDone && matches(router.Check) && controlapi.FindMember(registry, name).GetRole() == string(core.RoleRouter) {
			matchCount++
		}
	}
	return matchCount, routerCount
}

// GetState returns Status.HistoryState.
func (f Fleet) GetState() controlv1.HistoryState {
	found := f.assessRouters()
	switch {
	case found.isLost:
		return controlv1.HistoryState_HISTORY_STATE_LOST
	case f.IsLeaderNew && !f.State.IsRecovering() && !f.hasConfirmingMajority():
		return controlv1.HistoryState_HISTORY_STATE_UNCONFIRMED
	case found.needsOverride:
		return controlv1.HistoryState_HISTORY_STATE_NEEDS_OVERRIDE
	default:
		return controlv1.HistoryState_HISTORY_STATE_CONFIRMED
	}
}

func (f Fleet) hasConfirmingMajority() bool {
	confirmedCount, routerCount := f.countRouters(func(check *Check) bool { return check.refusal == nil })
	return 2*confirmedCount > routerCount || routerCount == 0
}

// HasContinuingRouter reports whether the log continues a running router's record, or no router is registered. One that has seen an unfinished recovery counts.
func (f Fleet) HasContinuingRouter() bool {
	continuingCount, routerCount := f.countRouters(func(check *Check) bool { return check.refusal == nil || errors.Is(check.refusal, errOpenRecovery) })
	return continuingCount > 0 || routerCount == 0
}

// HasForeignNodes reports whether a running node has the record of a control group that is not the fleet's.
func (f Fleet) HasForeignNodes() bool { return len(f.assessRouters().foreignNodes) > 0 }

// IndexDivergences returns, by name, why running routers and workers refuse this log. The error of any other node is nil.
func (f Fleet) IndexDivergences() map[string]error {
	causes := map[string]error{}
	for name, router := range f.RunningRouters {
		for node, found := range router.Check.divergentNodes {
			causes[node] = found.cause
		}
		causes[name] = router.Check.GetDivergence()
	}
	return causes
}
