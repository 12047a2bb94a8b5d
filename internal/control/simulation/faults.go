package simulation

import (
	"math"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// faultKind is one type of injected failure.
type faultKind struct {
	name string
	// role is the role of the target, or empty for a control node or a router.
	role   core.Role
	inject func(fault) (isInjected bool)
}

// fault is one injection.
type fault struct {
	*world
	target *machine
	length time.Duration
}

func listFaultKinds() []faultKind {
	return []faultKind{
		{"crash", "", fault.crashTarget},
		{"crash loop", "", fault.crashTargetRepeatedly},
		{"pause", "", fault.pauseTarget},
		{"isolation", "", fault.isolateTarget},
		{"partition", "", fault.partitionFleet},
		{"random links", "", fault.blockRandomLinks},
		{"hypervisor pause", core.RoleControl, fault.freezeControlNode},
		{"power loss during a write", core.RoleControl, fault.failNextWrite},
		{"erased disk", core.RoleControl, fault.eraseDisk},
		{"restored disk", core.RoleControl, fault.restoreDisk},
		{"forgotten quorum membership", core.RoleControl, fault.forgetQuorumMembership},
		{"forgotten acknowledgement", core.RoleControl, fault.forgetPendingAcknowledgement},
		{"forgotten vote", core.RoleControl, fault.forgetPendingVote},
		{"forgotten term", core.RoleControl, fault.forgetOwnTerm},
		{"leadership transfer", core.RoleControl, func(f fault) bool { return f.getControl().transferLeadership() }},
		{"control node removal", core.RoleControl, fault.removeControlNode},
		{"whole group restart", core.RoleControl, fault.restartGroup},
		{"quorum loss", core.RoleControl, fault.loseQuorum},
		{"quorum loss with a stale survivor", core.RoleControl, fault.loseQuorumExceptStaleSite},
		{"quorum loss after a TTL raise", core.RoleControl, fault.loseQuorumAfterTTLRaise},
		{"quorum loss in a rollout phase", core.RoleControl, fault.loseQuorumInRolloutPhase},
		{"founding data reinstalled", core.RoleControl, fault.reinstallFoundingData},
		{"every control disk restored", core.RoleControl, fault.restoreEveryControlDisk},
		{"lease TTL change", core.RoleControl, fault.changeLeaseTTL},
		{"replaced router disk", core.RoleRouter, fault.replaceRouterDisk},
		{"router shutdown", core.RoleRouter, fault.shutDownRouter},
		{"delayed release", core.RoleRouter, fault.delayNextRelease},
		{"router removal", core.RoleRouter, fault.removeRouter},
		{"clock discontinuity", core.RoleRouter, fault.skewClock},
		{"site drain", core.RoleRouter, fault.drainSite},
		{"worker loss", core.RoleRouter, fault.loseWorker},
		{"site outage", core.RoleRouter, fault.loseSite},
		{"worker link loss", core.RoleRouter, fault.hideWorker},
		{"control outage", "", fault.loseControlGroup},
		{"site cut from control", core.RoleRouter, fault.cutSiteFromControls},
		{"split between sites", core.RoleRouter, fault.splitSites},
		{"shared witness", core.RoleRouter, fault.moveSharedWitness},
		{"silent router", core.RoleRouter, fault.silenceRouter},
	}
}

func (w *world) scheduleRandomFault() {
	w.runAfter(w.drawUniform(0, 2*w.parameters.meanFaultInterval), func() {
		control := w.findLeader()
		isRandomTarget := control == nil || w.drawBoolean(0.6)
		if isRandomTarget {
			control = chooseOne(w.random, w.controls...)
		}
		w.injectFault(control.machine, chooseOne(w.random, w.routers...).machine)
		w.scheduleRandomFault()
	})
}

// triggerFault may inject faults right after a protocol step, at its participants.
func (w *world) triggerFault(participants ...*machine) {
	for {
		isTriggered := w.drawBoolean(w.parameters.triggerRate)
		if !isTriggered {
			return
		}
		delay := chooseOne(w.random, 0, w.drawUniform(0, 2*w.parameters.maxRoundTrip))
		w.runAfter(delay, func() { w.injectFault(participants...) })
	}
}

// injectFault injects a random enabled fault at one of candidates.
func (w *world) injectFault(candidates ...*machine) {
	if w.now >= faultDuration || len(w.parameters.faultKinds) == 0 {
		return
	}
	kind := chooseOne(w.random, w.parameters.faultKinds...)
	targets := slices.DeleteFunc(slices.Clone(candidates), func(candidate *machine) bool { return kind.role != "" && candidate.Role != kind.role })
	if len(targets) == 0 {
		return
	}
	injected := fault{w, chooseOne(w.random, targets...), w.drawFaultLength()}
	isInjected := kind.inject(injected)
	if isInjected {
		w.recordEvent("fault: "+kind.name, "target", injected.target.Name, "length", injected.length)
	}
}

func (f fault) getControl() *controlNode { return f.target.process.(*controlNode) }

func (f fault) getRouter() *router { return f.target.process.(*router) }

func (f fault) crashTarget() bool {
	f.target.crashFor(f.length)
	return true
}

// crashTargetRepeatedly also delays the responses to each incarnation until a later one runs.
func (f fault) crashTargetRepeatedly() bool {
	for _, control := range f.controls {
		f.network.links[control.index][f.target.index].stalledUntil = f.now + f.length
	}
	for range 3 {
		f.runAfter(f.drawUniform(0, f.length), func() { f.target.crashFor(0) })
	}
	return true
}

func (f fault) pauseTarget() bool {
	f.target.pauseFor(f.length)
	return true
}

// isolateTarget blocks the target's outgoing links, its incoming links, or both.
func (f fault) isolateTarget() bool {
	direction := f.random.IntN(3)
	f.network.blockLinks(f.length, func(sender, recipient *machine) bool {
		return (sender == f.target && direction != 0) || (recipient == f.target && direction != 1)
	})
	return true
}

func (f fault) partitionFleet() bool {
	sides := f.random.Uint64()
	f.network.blockLinks(f.length, func(sender, recipient *machine) bool { return (sides>>sender.index^sides>>recipient.index)&1 == 1 })
	return true
}

// blockRandomLinks makes reachability asymmetric and intransitive, and heals it in stages.
func (f fault) blockRandomLinks() bool {
	for range 3 {
		f.network.blockLinks(f.drawUniform(f.length, f.length+4*time.Second), func(_, _ *machine) bool { return f.drawBoolean(0.12) })
	}
	return true
}

func (f fault) failNextWrite() bool {
	f.getControl().disk.failsNextWrite = true
	return true
}

// reserveMinority marks control as recovering, unless that would make half of
// the group recover at once. The promises cover the loss of a minority.
func (w *world) reserveMinority(control *controlNode) bool {
	if control.catchUpIndex != 0 || 2*(w.countRecoveringControls()+1) >= len(w.controls) {
		return false
	}
	control.catchUpIndex = w.checker.highestIndex + 1
	return true
}

func (w *world) countRecoveringControls() int {
	count := 0
	for _, control := range w.controls {
		if control.catchUpIndex != 0 {
			count++
		}
	}
	return count
}

func (f fault) eraseDisk() bool {
	return f.replaceDisk((*disk).eraseContent)
}

func (f fault) restoreDisk() bool {
	return f.replaceDisk(func(restored *disk) { restored.restoreImage(1 << f.random.IntN(8)) })
}

func (f fault) replaceDisk(replace func(*disk)) bool {
	if isReserved := f.reserveMinority(f.getControl()); !isReserved {
		return false
	}
	f.target.crashFor(chooseOne(f.random, 0, f.length))
	replace(f.getControl().disk)
	return true
}

// removeControlNode unregisters the target and registers it again.
func (f fault) removeControlNode() bool {
	control := f.getControl()
	if isReserved := f.reserveMinority(control); !isReserved {
		return false
	}
	control.catchUpIndex = math.MaxUint64
	f.executeThenUndo(newRemoveCommand(control.Name), func() { f.operator.registerControl(control) })
	return true
}

func (f fault) restartGroup() bool {
	for _, control := range f.controls {
		control.crashFor(f.drawUniform(0, f.length))
	}
	return true
}

func (f fault) shutDownRouter() bool {
	stopped := f.getRouter()
	if stopped.holder == nil || stopped.isPaused() {
		return false
	}
	stopped.holder.Relinquish()
	stopped.sendRenewal()
	stopped.setTimer(f.drawUniform(0, 2*time.Second), func() { stopped.crashFor(f.length) })
	return true
}

func (f fault) delayNextRelease() bool {
	f.getRouter().delaysRelease = true
	return true
}

func (f fault) removeRouter() bool {
	if f.getRouter().isWitness {
		return false
	}
	f.getRouter().isUnreliable = true
	f.operator.pendingRemovalCount++
	f.executeThenUndo(newRemoveCommand(f.target.Name), func() {
		f.operator.executeCommand(newAddCommand(f.target.Member), func() { f.operator.pendingRemovalCount-- })
	})
	return true
}

func (f fault) drainSite() bool {
	name := string(f.target.Site)
	f.executeThenUndo(newDrainCommand(name, true), func() { f.operator.executeCommand(newDrainCommand(name, false), nil) })
	return true
}

// executeThenUndo calls undo when command has been in effect for the fault's length.
func (f fault) executeThenUndo(command *controlv1.Command, undo func()) {
	f.operator.executeCommand(command, func() { f.runAfter(f.length, undo) })
}

func (f fault) freezeControlNode() bool {
	f.checker.controlFreezeDuration += f.length
	f.target.freezeFor(f.length)
	return true
}

func (f fault) skewClock() bool {
	skewed := f.getRouter()
	if skewed.isVirtual {
		skewed.freezeFor(f.length)
		return true
	}
	skewed.wallOffset += chooseOne(f.random, f.length, -f.length)
	skewed.runInProcess(skewed.incarnation, skewed.probeLease)
	return true
}

// loseWorker crashes a worker of the target's site, and erases its disk.
func (f fault) loseWorker() bool {
	affected := f.getRouter().site
	affected.recordVerifiedVersions()
	lost := chooseOne(f.random, affected.workers...)
	lost.downUntil = max(lost.downUntil, f.now+f.length)
	f.replaceRecordDisk(&lost.recordDisk)
	lost.setVersions(nil)
	return true
}

// loseSite loses a worker while the site's routers cannot report it.
func (f fault) loseSite() bool {
	f.network.blockLinks(f.length+reportLifetime, func(sender, _ *machine) bool {
		return sender.Site == f.target.Site && sender.Role == core.RoleRouter
	})
	return fault{f.world, f.target, f.length + reportLifetime}.loseWorker()
}

func (f fault) hideWorker() bool {
	affected := f.getRouter()
	affected.hiddenWorker, affected.hiddenUntil = chooseOne(f.random, affected.site.workers...), f.now+f.length
	return true
}
