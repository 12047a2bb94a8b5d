package simulation

import (
	"math"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	overrideRetryInterval = 500 * time.Millisecond
	longLeaseTTL          = 30 * time.Second
	// siteLossDuration exceeds every lease TTL.
	siteLossDuration = 40 * time.Second
)

// quorumLoss is the loss of a majority of the control nodes, and the operator's
// response as docs/recovery.md prescribes it.
type quorumLoss struct {
	*world
	lostGeneration uint64
	// missing stay down until after the override.
	missing []*controlNode
	// witnessSite has a disk that knows the last epoch. The operator may drain any other site.
	witnessSite *site
}

func (f fault) loseQuorum() bool {
	var survivors []*controlNode
	for _, index := range f.random.Perm(len(f.controls))[:f.random.IntN(len(f.controls)/2+1)] {
		survivors = append(survivors, f.controls[index])
	}
	return f.loseQuorumExcept(survivors, chooseOne(f.random, f.sites...))
}

// loseQuorumExceptStaleSite stops the target and one site's routers, and loses the
// other control nodes two epochs later. Of that site, only the workers know those epochs.
func (f fault) loseQuorumExceptStaleSite() bool {
	isSkipped := f.now > faultDuration/2 || f.drawBoolean(0.7)
	if isSkipped {
		return false
	}
	staleSite, staleEpoch := chooseOne(f.random, f.sites...), f.checker.committedEpoch
	f.stopUntil(staleSite.routers, func() bool { return f.checker.visibleEpoch >= staleEpoch+2 }, func() {
		f.loseQuorumExcept([]*controlNode{f.getControl()}, staleSite)
	})
	return true
}

// loseQuorumAfterTTLRaise stops the target and perhaps one site, raises the lease
// TTL, and loses the other control nodes once a router holds a long lease.
func (f fault) loseQuorumAfterTTLRaise() bool {
	isSkipped := f.checker.visibleEpoch == 0 || f.drawBoolean(0.7)
	if isSkipped {
		return false
	}
	witnessSite := chooseOne(f.random, f.sites...)
	var stoppedRouters []*router
	stopsWitness := f.drawBoolean(0.5)
	if stopsWitness {
		stoppedRouters = witnessSite.routers
		for _, member := range witnessSite.workers {
			member.downUntil = f.now + longLeaseTTL/2
		}
	}
	f.parameters.coordinator.LeaseTTL = longLeaseTTL
	fault{f.world, f.target, 0}.restartGroup()
	hasLongLease := func(member *router) bool {
		return member.hasLease() && member.holder.GetLease().GetRemaining(member.Now()) > longLeaseTTL*3/4
	}
	f.stopUntil(stoppedRouters, func() bool { return slices.ContainsFunc(f.routers, hasLongLease) }, func() {
		f.parameters.coordinator.LeaseTTL = 2 * time.Second
		f.loseQuorumExcept([]*controlNode{f.getControl()}, witnessSite)
	})
	return true
}

// stopUntil keeps the target and routers down until condition holds or a timeout passes, and then until next has returned.
func (f fault) stopUntil(routers []*router, condition func() bool, next func()) {
	stopped := []*machine{f.target}
	for _, member := range routers {
		stopped = append(stopped, member.machine)
	}
	for _, member := range stopped {
		member.crashProcess()
	}
	f.waitUntil(faultDuration/2, condition, func() {
		next()
		for _, member := range stopped {
			member.endCrash()
		}
	})
}

// loseQuorumExcept needs one disk in witnessSite that knows the last wave. Whether recovery reads it is left to the code under test.
func (f fault) loseQuorumExcept(survivors []*controlNode, witnessSite *site) bool {
	leader := f.findLeader()
	witnesses := slices.DeleteFunc(witnessSite.listRecordDisks(), func(disk *recordDisk) bool {
		return disk.isUnreliable || !disk.knowsWave(f.checker.lastWaveIndex)
	})
	if f.countRecoveringControls() > 0 || f.operator.backup == nil || leader == nil || f.checker.visibleEpoch == 0 || len(witnesses) == 0 {
		return false
	}
	chooseOne(f.random, witnesses...).isWitness = true
	loss := f.beginQuorumLoss(leader, witnessSite)
	missingCount := 1 + f.random.IntN(len(f.controls)/2+1)
	erasureRate := chooseOne(f.random, 0, 0.5, 1)
	for _, index := range f.random.Perm(len(f.controls)) {
		control := f.controls[index]
		control.catchUpIndex = math.MaxUint64
		if slices.Contains(survivors, control) {
			continue
		}
		if len(loss.missing) < missingCount {
			control.crashProcess()
			loss.missing = append(loss.missing, control)
		} else {
			control.crashFor(0)
		}
		control.markers = consensus.MemoryMarkerStore{}
		isErased := f.drawBoolean(erasureRate)
		if isErased {
			control.disk.eraseContent()
		}
	}
	isolatesRouter := f.drawBoolean(0.5)
	if isolatesRouter {
		fault{f.world, chooseOne(f.random, f.routers...).machine, 2 * f.parameters.coordinator.LeaseTTL}.isolateTarget()
	}
	damagesSites := f.drawBoolean(0.75)
	if damagesSites {
		lossRate, restartRate := chooseOne(f.random, 0, 0.7, 1), chooseOne(f.random, 0.5, 1)
		for _, damaged := range f.sites {
			loss.damageSite(damaged, lossRate, restartRate)
		}
	}
	loss.attemptOverride()
	return true
}

func (w *world) beginQuorumLoss(leader *controlNode, witnessSite *site) *quorumLoss {
	for _, phase := range listRolloutPhases() {
		if phase.matches(leader.application.GetState()) {
			w.recordEvent("quorum lost in phase: " + phase.name)
		}
	}
	w.latestLoss = &quorumLoss{world: w, lostGeneration: leader.replica.GetStatus().Generation, witnessSite: witnessSite}
	w.checker.isQuorumLost = true
	return w.latestLoss
}

// damageSite cuts a site off, or restarts some of its nodes on replaced disks.
func (l *quorumLoss) damageSite(damaged *site, lossRate, restartRate float64) {
	isLost := damaged != l.witnessSite && l.drawBoolean(lossRate)
	if isLost {
		isRouter := func(node *machine) bool { return node.Site == damaged.name && node.Role == core.RoleRouter }
		l.network.blockLinks(siteLossDuration, func(sender, recipient *machine) bool { return isRouter(sender) || isRouter(recipient) })
		for _, member := range damaged.workers {
			member.downUntil = l.now + siteLossDuration
		}
		return
	}
	for _, member := range damaged.routers {
		isReplaced := l.drawBoolean(restartRate)
		if isReplaced {
			fault{l.world, member.machine, l.drawFaultLength()}.replaceRouterDisk()
		}
	}
	for _, member := range damaged.workers {
		isReplaced := l.drawBoolean(restartRate)
		if isReplaced {
			member.downUntil = max(member.downUntil, l.now+l.drawUniform(0, siteLossDuration))
			l.replaceRecordDisk(&member.recordDisk)
		}
	}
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
		// docs/recovery.md requires a clock that is past every earlier override, even an abandoned one.
		if control.replica == nil || control.isPaused() || uint64(control.Now().Wall.UnixMicro()) <= l.highestGeneration {
			continue
		}
		if isOverridden := l.overrideOn(control); isOverridden {
			control.application.isOverridden, l.highestGeneration = true, control.replica.GetStatus().Generation
			return
		}
	}
}

func (c *controlNode) isOverriding() bool {
	return c.replica != nil && c.replica.GetStatus().Phase == consensus.PhaseOverriding
}

func (l *quorumLoss) overrideOn(control *controlNode) bool {
	if err := control.replica.Override(consensus.OverrideRequest{Backup: l.operator.backup}); err == nil {
		l.recordEvent("restore from backup", "node", control.Name)
		return true
	}
	if err := control.replica.Override(consensus.OverrideRequest{}); err != nil {
		return false
	}
	l.recordEvent("override", "node", control.Name)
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

// drainUnreportedSites stops recovery from waiting for any site but the witness's.
func (l *quorumLoss) drainUnreportedSites() {
	leader := l.findLeader()
	if l != l.latestLoss || leader == nil || !leader.application.GetState().IsRecovering() {
		return
	}
	state := leader.application.GetState()
	for _, name := range state.ListUnreportedRouters() {
		if drained := l.findRouter(core.NodeName(name)).site; drained != l.witnessSite {
			recoveryIndex := state.GetRecoveryIndex()
			l.stopSite(drained, func() bool { return l.hasRecoveryEnded(recoveryIndex) })
			l.drainUntilRecovered(drained, recoveryIndex)
		}
	}
}

func (l *quorumLoss) hasRecoveryEnded(recoveryIndex uint64) bool {
	return l.checker.lastWaveIndex > recoveryIndex || l.highestGeneration > recoveryIndex
}

// drainUntilRecovered repeats the drain, as the status advises, for a router that was registered after the last one.
func (l *quorumLoss) drainUntilRecovered(drained *site, recoveryIndex uint64) {
	command := newDrainCommand(string(drained.name), true)
	l.operator.recoveryIndexes[command] = recoveryIndex
	l.operator.executeCommand(command, nil)
	l.waitUntil(convergenceTimeout, func() bool { return l.hasRecoveryEnded(recoveryIndex) || l.isRouterAwaited(drained, command) }, func() {
		if !l.hasRecoveryEnded(recoveryIndex) {
			l.drainUntilRecovered(drained, recoveryIndex)
		}
	})
}

// isRouterAwaited reports whether the leader waits for a router of drained, although it has applied command.
func (l *quorumLoss) isRouterAwaited(drained *site, command *controlv1.Command) bool {
	leader := l.findLeader()
	if leader == nil || l.operator.recoveryIndexes[command] != leader.application.GetState().GetRecoveryIndex() {
		return false
	}
	_, hasResult := l.checker.rolloutIDsByKey[generationKey[string]{leader.application.cursor.Generation, command.GetIdempotencyKey()}]
	return hasResult && slices.ContainsFunc(leader.application.GetState().ListUnreportedRouters(), func(name string) bool { return l.findRouter(core.NodeName(name)).site == drained })
}
