package simulation

import (
	"math"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
)

const overrideRetryInterval = 500 * time.Millisecond

// quorumLoss is the loss of a majority of the control nodes, and the operator's
// response as docs/recovery.md prescribes it.
type quorumLoss struct {
	*world
	lostGeneration uint64
	// missing stay down until after the override.
	missing []*controlNode
}

func (f fault) loseQuorum() bool {
	leader := f.findLeader()
	if f.countRecoveringControls() > 0 || f.operator.backup == nil || leader == nil || f.checker.visibleEpoch == 0 {
		return false
	}
	loss := &quorumLoss{world: f.world, lostGeneration: leader.replica.GetStatus().Generation}
	survivorCount := f.random.IntN(len(f.controls)/2 + 1)
	missingCount := 1 + f.random.IntN(len(f.controls)/2+1)
	erasureRate := chooseOne(f.random, 0, 0.5, 1)
	for rank, index := range f.random.Perm(len(f.controls)) {
		control := f.controls[index]
		control.catchUpIndex = math.MaxUint64
		if rank < survivorCount {
			continue
		}
		if len(loss.missing) < missingCount {
			control.crashProcess()
			loss.missing = append(loss.missing, control)
		} else {
			control.crashFor(0)
		}
		if f.drawBoolean(erasureRate) {
			control.disk.eraseContent()
		}
	}
	if f.drawBoolean(0.5) {
		fault{f.world, chooseOne(f.random, f.routers...).machine, 2 * f.parameters.coordinator.LeaseTTL}.isolateTarget()
	}
	loss.attemptOverride()
	return true
}

// attemptOverride repeats until some disk holds a Raft ID of a new generation.
func (l *quorumLoss) attemptOverride() {
	for _, control := range l.controls {
		if state, _ := control.disk.Load(); state.Identity.Generation > l.lostGeneration && state.Identity.RaftID != 0 {
			l.finishOverride()
			return
		}
	}
	l.runAfter(overrideRetryInterval, l.attemptOverride)
	if slices.ContainsFunc(l.controls, (*controlNode).isOverriding) {
		return
	}
	for _, control := range l.controls {
		if control.replica != nil && !control.isPaused() && l.overrideOn(control) {
			control.application.isOverridden = true
			return
		}
	}
}

func (c *controlNode) isOverriding() bool {
	return c.replica != nil && c.replica.GetStatus().Phase == consensus.PhaseOverriding
}

func (l *quorumLoss) overrideOn(control *controlNode) bool {
	switch {
	case control.replica.Override(l.operator.backup) == nil:
		l.recordEvent("restore from backup", "node", control.Name)
	case control.replica.Override(nil) == nil:
		l.recordEvent("override", "node", control.Name)
	default:
		return false
	}
	return true
}

func (l *quorumLoss) finishOverride() {
	for _, control := range l.controls {
		l.operator.registerControl(control) // The backup may lack it.
	}
	for _, control := range l.missing {
		l.runAfter(l.drawFaultLength(), control.endCrash)
	}
	l.runAfter(l.drawUniform(time.Second, 4*time.Second), l.drainUnreportedSites)
}

// drainUnreportedSites stops recovery from waiting for routers that are cut off.
// The operator may do that only if another router has reported the highest epoch.
func (l *quorumLoss) drainUnreportedSites() {
	leader := l.findLeader()
	if leader == nil || !leader.application.GetState().IsRecovering() {
		return
	}
	state := leader.application.GetState()
	registry, unreported := state.GetDesiredState().GetRegistry(), state.ListUnreportedRouters()
	isHighestEpochReported := slices.ContainsFunc(l.routers, func(candidate *router) bool {
		member := controlapi.FindMember(registry, candidate.Name)
		hasReported := member != nil && !controlapi.IsDrained(registry, member) && !slices.Contains(unreported, member.GetName())
		return hasReported && core.Epoch(candidate.record.GetHighestEpoch()) >= l.checker.committedEpoch
	})
	if !isHighestEpochReported {
		return
	}
	for _, name := range unreported {
		command := newDrainCommand(controlapi.FindMember(registry, name).GetSite(), true)
		l.operator.recoveryIndexes[command] = state.GetRecoveryIndex()
		l.operator.executeCommand(command, nil)
	}
}
