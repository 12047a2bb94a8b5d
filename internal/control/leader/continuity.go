package leader

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/gulmora/gulmora/internal/control/recovery"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const divergenceRemedy = "follow the advice in `gulmora status` for control_state_lost or foreign_record"

// The messages are predicates whose subject is a router.
var (
	errOpenRecovery       = errors.New("has seen an override or a restore that the control group does not have")
	errLostHistory        = errors.New("has held no lease since it started, and the control group has lost the history of other nodes")
	errStaleEpoch         = errors.New("would serve a stale epoch, because another site has stored a wave that the control group lacks")
	errHistoryUnconfirmed = errors.New("gets its first lease once its workers or the other routers have confirmed the control group's history")
)

// divergence is why a node refuses this log.
type divergence struct {
	cause error
	// hasOtherGroup means that the node's record is not known to come from this control group.
	hasOtherGroup bool
	position      *controlv1.HistoryPosition
	// isLogIntact means that a recovery causes the refusal, and not a lost entry.
	isLogIntact bool
}

// historyCheck is the result of comparing one renewal with the log.
type historyCheck struct {
	// isDone is false until a renewal has committed outside a recovery.
	isDone bool
	// hasRecord is recovery.IsOwnVote for the router's position.
	hasRecord, needsFirstLease bool
	// divergentNodes has the router and its workers, by name.
	divergentNodes map[string]divergence
	// refusal is why the router gets no lease, or nil.
	refusal error
}

// checkRouterHistory returns why the sender of request must get no lease from this log, or nil.
// The request must have committed: only then does this member's state contain all that the sender can have seen.
func (l *leader) checkRouterHistory(request *controlv1.RenewRequest) error {
	router, now := request.GetRenewal().GetRouter(), l.readClock()
	view := cmp.Or(l.routers[router], &routerView{})
	view.history = historyCheck{
		isDone: !l.state.IsRecovering(), hasRecord: recovery.IsOwnVote(l.state.GetDesiredState(), request.GetPosition()),
		needsFirstLease: request.GetNeedsFirstLease(), divergentNodes: map[string]divergence{},
	}
	if view.history.isDone {
		maps.Copy(view.history.divergentNodes, l.checkWorkerRecords(view))
	}
	if err := l.checkPosition(request); err != nil {
		found := l.newDivergence(request.GetPosition(), err)
		// A record of cluster version 3 has no group ID, and can be the only one with a lost entry.
		found.hasOtherGroup = found.hasOtherGroup && found.position.GetGroupId() != 0 && !l.state.IsRecovering()
		view.history.divergentNodes[router], view.history.refusal = found, err
	} else if view.history.isDone {
		view.history.refusal = l.checkOtherWitnesses(router, view, now)
	}
	return view.history.refusal
}

// recordCheck is the result of comparing the records of one list of workers with the state of stateIndex. Routers that share the list share it too.
type recordCheck struct {
	stateIndex       uint64
	divergentWorkers map[string]divergence
}

// checkWorkerRecords returns the workers of view that refuse this log, by name. The result must not be modified.
func (l *leader) checkWorkerRecords(view *routerView) map[string]divergence {
	check := cmp.Or(view.recordCheck, &recordCheck{})
	if stateIndex := l.state.GetDesiredState().GetLogIndex(); check.stateIndex != stateIndex {
		check.stateIndex, check.divergentWorkers = stateIndex, map[string]divergence{}
		for _, worker := range view.workers {
			position := controlapi.GetPosition(worker.GetEpochRecord(), nil)
			if err := l.checkContinuity(position); err != nil {
				check.divergentWorkers[worker.GetName()] = l.newDivergence(position, err)
			}
		}
	}
	return check.divergentWorkers
}

// checkContinuity has the result that the node at position gets for the current state.
func (l *leader) checkContinuity(position *controlv1.HistoryPosition) error {
	desired := l.state.GetDesiredState()
	return cmp.Or(controlapi.CheckContinuity(position, desired), controlapi.CheckRecoveredGroup(position, desired.GetLineage(), l.state.GetClusterVersion()))
}

func (l *leader) newDivergence(position *controlv1.HistoryPosition, cause error) divergence {
	lineage := l.state.GetDesiredState().GetLineage()
	return divergence{
		cause: cause, position: position, hasOtherGroup: position.GetGroupId() != lineage.GetGroupId(),
		isLogIntact: errors.Is(cause, errOpenRecovery) || position.GetLogIndex() < lineage.GetRecoveryIndex(),
	}
}

func (l *leader) checkPosition(request *controlv1.RenewRequest) error {
	desired := l.state.GetDesiredState()
	if l.state.IsRecovering() {
		// A recovery follows every history, unless it is itself an older copy.
		if request.GetPosition().GetLogIndex() > desired.GetLogIndex() {
			return controlapi.ErrOlderState
		}
		return nil
	}
	if err := l.checkContinuity(request.GetPosition()); err != nil || request.GetOpenRecoveryIndex() < desired.GetLogIndex() {
		return err
	}
	return errOpenRecovery
}

// checkOtherWitnesses returns why a router that continues this log gets no lease, or nil. Its own disk may be empty or an older copy.
func (l *leader) checkOtherWitnesses(router string, view *routerView, now clock.Instant) error {
	if l.hasLostWave(now) {
		return errStaleEpoch
	}
	if len(view.history.divergentNodes) == 0 && !view.history.needsFirstLease {
		return nil
	}
	assessment, divergentCount := l.assessHistory(now), 0
	for worker := range view.history.divergentNodes {
		if !assessment.foreignNodes[worker] {
			divergentCount++
		}
	}
	switch {
	case 2*divergentCount > len(view.workers):
		return fmt.Errorf("reaches %d workers, of which %d have a history that the control group does not continue", len(view.workers), divergentCount)
	case !view.history.needsFirstLease || l.state.GetDesiredState().GetEpoch() == 0:
		return nil
	case assessment.isLost:
		return errLostHistory
	case l.awaitsWitnesses(router, view, now):
		return errHistoryUnconfirmed
	default:
		return nil
	}
}

// hasLostWave reports whether clients can have seen a wave that this log lacks. The evidence is a running router of
// this fleet, or most of its workers, so that one worker with a reused disk cannot stop every site. A record without a group ID can be any fleet's.
func (l *leader) hasLostWave(now clock.Instant) bool {
	desired := l.state.GetDesiredState()
	for router, view := range l.routers {
		if len(view.history.divergentNodes) == 0 {
			continue
		}
		var witnesses []string
		for name, found := range view.history.divergentNodes {
			order := cmp.Or(cmp.Compare(found.position.GetEpoch(), desired.GetEpoch()), cmp.Compare(found.position.GetWaveIndex(), desired.GetWaveIndex()))
			if order > 0 && !found.isLogIntact && found.position.GetGroupId() != 0 {
				witnesses = append(witnesses, name)
			}
		}
		if len(witnesses) == 0 || l.findRunningView(router, now) == nil {
			continue
		}
		foreignNodes := l.assessHistory(now).foreignNodes
		witnesses = slices.DeleteFunc(witnesses, func(name string) bool { return foreignNodes[name] })
		if slices.Contains(witnesses, router) || 2*len(witnesses) > max(len(view.workers), 2) {
			return true
		}
	}
	return false
}

// awaitsWitnesses reports whether a running node that knows a later history may not have reported yet. Each wait ends after reportLifetime.
func (l *leader) awaitsWitnesses(router string, view *routerView, now clock.Instant) bool {
	holderCount, routerCount := l.countRouters(now, func(check historyCheck) bool { return !check.needsFirstLease && check.refusal == nil })
	if 2*holderCount > routerCount-1 {
		return false
	}
	site := controlapi.FindMember(l.getRegistry(), router).GetSite()
	checkedCount, _ := l.countRouters(now, func(historyCheck) bool { return true })
	return checkedCount < routerCount && l.awaitsFirstReports(now) ||
		!controlapi.HasWorkerMajority(l.getRegistry(), site, len(view.workers)) && now.Sub(view.firstReceivedAt) < reportLifetime
}

// countRouters returns how many registered routers run and have a check that matches, and how many are registered.
func (l *leader) countRouters(now clock.Instant, matches func(historyCheck) bool) (matchCount, routerCount int) {
	for _, site := range l.state.ListSites() {
		routerCount += len(site.Routers)
		for _, router := range site.Routers {
			if view := l.findRunningView(router, now); view != nil && view.history.isDone && matches(view.history) {
				matchCount++
			}
		}
	}
	return matchCount, routerCount
}

// discardDivergentCapacity keeps the site of a router with another history below the
// gate. A group that has lost entries therefore commits no wave of its own.
func (l *leader) discardDivergentCapacity(request *controlv1.RenewRequest) {
	if view := l.routers[request.GetRenewal().GetRouter()]; l.checkPosition(request) != nil || view != nil && view.getDivergence() != nil {
		request.Renewal.Capacity = nil
	}
}

func (v *routerView) getDivergence() error {
	if errors.Is(v.history.refusal, errHistoryUnconfirmed) {
		return nil
	}
	return v.history.refusal
}

// indexDivergences returns, by name, why running routers and workers refuse this log. The error of any other node is nil.
func (l *leader) indexDivergences(now clock.Instant) map[string]error {
	causes := map[string]error{}
	for router := range l.routers {
		if view := l.findRunningView(router, now); view != nil {
			for node, found := range view.history.divergentNodes {
				causes[node] = found.cause
			}
			causes[router] = view.getDivergence()
		}
	}
	return causes
}
