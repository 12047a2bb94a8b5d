package history

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/gulmora/gulmora/internal/control/recovery"
	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// The messages are predicates whose subject is a router.
var (
	// ErrUnconfirmed is the only refusal that ends by itself.
	ErrUnconfirmed  = errors.New("gets its first lease once its workers or the other routers have confirmed the control group's history")
	errOpenRecovery = errors.New("has seen an override or a restore that the control group does not have")
	errLostHistory  = errors.New("has held no lease since it started, and the control group has lost the history of other nodes")
	errStaleEpoch   = errors.New("would serve a stale epoch, because another site has stored a wave that the control group lacks")
)

// Fleet is what a leader knows at one instant.
type Fleet struct {
	State *state.State
	// RunningRouters yields the routers that are renewing, by name.
	RunningRouters iter.Seq2[string, Router]
	// IsLeaderNew means that running routers may not have found the leader yet.
	IsLeaderNew bool
}

// Router is what a leader has of one router.
type Router struct {
	Check   *Check
	Workers []*controlv1.WorkerReport
	// WorkerCheck belongs to Workers, and may be nil if that is empty.
	WorkerCheck *WorkerCheck
	// IsNew means that it may not have reached its workers yet.
	IsNew bool
}

// Check is the result of comparing a router's latest renewal with the log. The zero value precedes the first.
type Check struct {
	// isDone is false until a renewal has committed outside a recovery.
	isDone bool
	// hasRecord is recovery.IsOwnVote for the router's position.
	hasRecord, needsFirstLease bool
	// divergentNodes has the router and its workers, by name.
	divergentNodes map[string]divergence
	// refusal is why the router gets no lease, or nil.
	refusal error
}

// GetDivergence returns why the router gets no lease until an operator acts, or nil.
func (c *Check) GetDivergence() error {
	if errors.Is(c.refusal, ErrUnconfirmed) {
		return nil
	}
	return c.refusal
}

// WorkerCheck caches the comparison of one list of workers with the state of stateIndex. Routers that share the list share it too.
type WorkerCheck struct {
	stateIndex       uint64
	divergentWorkers map[string]divergence
}

// divergence is why a node refuses this log.
type divergence struct {
	cause    error
	position *controlv1.HistoryPosition
	isRouter bool
	// hasOtherGroup means that the node's record is not known to come from this control group.
	hasOtherGroup bool
	// isLogIntact means that a recovery causes the refusal, and not a lost entry.
	isLogIntact bool
}

// CheckRenewal updates sender.Check, and returns why sender must get no lease from this log, or nil.
// The request must have committed: only then does the state contain all that the sender can have seen.
func (f Fleet) CheckRenewal(request *controlv1.RenewRequest, sender Router) error {
	name, check := request.GetRenewal().GetRouter(), sender.Check
	*check = Check{
		isDone: !f.State.IsRecovering(), hasRecord: recovery.IsOwnVote(f.State.GetDesiredState(), request.GetPosition()),
		needsFirstLease: request.GetNeedsFirstLease(), divergentNodes: map[string]divergence{},
	}
	if check.isDone {
		maps.Copy(check.divergentNodes, f.checkWorkerRecords(sender))
	}
	if err := CheckPosition(f.State, request); err != nil {
		found := f.newDivergence(request.GetPosition(), err)
		// A record of cluster version 3 has no group ID, and can be the only one with a lost entry.
		found.isRouter, found.hasOtherGroup = true, found.hasOtherGroup && found.position.GetGroupId() != 0 && check.isDone
		check.divergentNodes[name], check.refusal = found, err
	} else if check.isDone {
		check.refusal = f.checkOtherNodes(name, sender)
	}
	return check.refusal
}

// checkWorkerRecords returns the workers of router that refuse this log, by name. The result must not be modified.
func (f Fleet) checkWorkerRecords(router Router) map[string]divergence {
	check := cmp.Or(router.WorkerCheck, &WorkerCheck{})
	if stateIndex := f.State.GetDesiredState().GetLogIndex(); check.stateIndex != stateIndex {
		check.stateIndex, check.divergentWorkers = stateIndex, map[string]divergence{}
		for _, worker := range router.Workers {
			position := controlapi.GetPosition(worker.GetEpochRecord(), nil)
			if err := checkContinuity(f.State, position); err != nil {
				check.divergentWorkers[worker.GetName()] = f.newDivergence(position, err)
			}
		}
	}
	return check.divergentWorkers
}

// checkContinuity has the result that the node at position gets for current.
func checkContinuity(current *state.State, position *controlv1.HistoryPosition) error {
	desired := current.GetDesiredState()
	return cmp.Or(controlapi.CheckContinuity(position, desired), controlapi.CheckRecoveredGroup(position, desired.GetLineage(), current.GetClusterVersion()))
}

func (f Fleet) newDivergence(position *controlv1.HistoryPosition, cause error) divergence {
	lineage := f.State.GetDesiredState().GetLineage()
	return divergence{
		cause: cause, position: position, hasOtherGroup: position.GetGroupId() != lineage.GetGroupId(),
		isLogIntact: errors.Is(cause, errOpenRecovery) || position.GetLogIndex() < lineage.GetRecoveryIndex(),
	}
}

// CheckPosition returns why current does not continue the history of the router that sent request, or nil.
func CheckPosition(current *state.State, request *controlv1.RenewRequest) error {
	desired := current.GetDesiredState()
	if current.IsRecovering() {
		// A recovery follows every history, unless it is itself an older copy.
		if request.GetPosition().GetLogIndex() > desired.GetLogIndex() {
			return controlapi.ErrOlderState
		}
		return nil
	}
	if err := checkContinuity(current, request.GetPosition()); err != nil || request.GetOpenRecoveryIndex() < desired.GetLogIndex() {
		return err
	}
	return errOpenRecovery
}

// checkOtherNodes returns why a router that continues this log gets no lease, or nil. Its own disk may be empty or an older copy.
func (f Fleet) checkOtherNodes(name string, router Router) error {
	if f.hasLostWave() {
		return errStaleEpoch
	}
	if len(router.Check.divergentNodes) == 0 && !router.Check.needsFirstLease {
		return nil
	}
	found, divergentCount := f.assessRouters(), 0
	for worker := range router.Check.divergentNodes {
		if !found.foreignNodes[worker] {
			divergentCount++
		}
	}
	switch {
	case 2*divergentCount > len(router.Workers):
		return fmt.Errorf("reaches %d workers, of which %d have a history that the control group does not continue", len(router.Workers), divergentCount)
	case !router.Check.needsFirstLease || f.State.GetDesiredState().GetEpoch() == 0:
		return nil
	case found.isLost:
		return errLostHistory
	case f.awaitsConfirmation(name, router):
		return ErrUnconfirmed
	default:
		return nil
	}
}

// hasLostWave reports whether clients can have seen a wave that this log lacks. The evidence is a running router of
// this fleet, or most of its workers, so that one worker with a reused disk cannot stop every site. A record without a group ID can be any fleet's.
func (f Fleet) hasLostWave() bool {
	desired := f.State.GetDesiredState()
	for routerName, router := range f.RunningRouters {
		var laterNodes []string
		for name, found := range router.Check.divergentNodes {
			order := cmp.Or(cmp.Compare(found.position.GetEpoch(), desired.GetEpoch()), cmp.Compare(found.position.GetWaveIndex(), desired.GetWaveIndex()))
			if order > 0 && !found.isLogIntact && found.position.GetGroupId() != 0 {
				laterNodes = append(laterNodes, name)
			}
		}
		if len(laterNodes) == 0 {
			continue
		}
		foreignNodes := f.assessRouters().foreignNodes
		laterNodes = slices.DeleteFunc(laterNodes, func(name string) bool { return foreignNodes[name] })
		if slices.Contains(laterNodes, routerName) || 2*len(laterNodes) > max(len(router.Workers), 2) {
			return true
		}
	}
	return false
}

// awaitsConfirmation reports whether a running node that knows a later history may not have reported yet.
func (f Fleet) awaitsConfirmation(name string, router Router) bool {
	holderCount, routerCount := f.countRouters(func(check *Check) bool { return !check.needsFirstLease && check.refusal == nil })
	if 2*holderCount > routerCount-1 {
		return false
	}
	registry := f.State.GetDesiredState().GetRegistry()
	checkedCount, _ := f.countRouters(func(*Check) bool { return true })
	return checkedCount < routerCount && f.IsLeaderNew ||
		router.IsNew && !controlapi.HasWorkerMajority(registry, controlapi.FindMember(registry, name).GetSite(), len(router.Workers))
}
