package health

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	// minServingPercent leaves a margin above the commit gate.
	minServingPercent        = 80
	maxUtilizationPercent    = 90
	minRedundantControlCount = 3

	stateUnknown     = controlv1.NodeState_NODE_STATE_UNKNOWN
	stateUnreachable = controlv1.NodeState_NODE_STATE_UNREACHABLE
	stateNotReady    = controlv1.NodeState_NODE_STATE_NOT_READY
)

type nodeList []*controlv1.NodeStatus

func (l nodeList) selectNodes(isSelected func(*controlv1.NodeStatus) bool) (selected nodeList) {
	for _, node := range l {
		if isSelected(node) {
			selected = append(selected, node)
		}
	}
	return selected
}

func (l nodeList) selectStates(states ...controlv1.NodeState) nodeList {
	return l.selectNodes(func(node *controlv1.NodeStatus) bool { return slices.Contains(states, node.GetState()) })
}

// selectReasons returns the nodes for which getReason has a result, with that as their reason.
func (l nodeList) selectReasons(getReason func(*controlv1.NodeStatus) string) (selected nodeList) {
	for _, node := range l {
		if reason := getReason(node); reason != "" {
			selected = append(selected, &controlv1.NodeStatus{Name: node.GetName(), Site: node.GetSite(), Reason: reason})
		}
	}
	return selected
}

func (l nodeList) selectSite(site string) nodeList {
	return l.selectNodes(func(node *controlv1.NodeStatus) bool { return node.GetSite() == site })
}

// describePart returns a subject and its verb, such as "1 of 3 workers is".
func describePart(part, all nodeList, noun string) string {
	return fmt.Sprintf("%d of %s %s", len(part), english.Plural(len(all), noun, ""), english.PluralWord(len(part), "is", "are"))
}

// listNodes omits the routers and workers that an operator has drained, alone or with their site.
func (d *diagnosis) listNodes(role core.Role) nodeList {
	isSiteDrained := map[string]bool{}
	for _, site := range d.status.GetSites() {
		isSiteDrained[site.GetName()] = site.GetDrained() && (role == core.RoleRouter || role == core.RoleWorker)
	}
	return nodeList(d.status.GetNodes()).selectNodes(func(node *controlv1.NodeStatus) bool {
		return node.GetRole() == string(role) && !node.GetDrained() && !isSiteDrained[node.GetSite()]
	})
}

// CanHaveQuorum reports whether a majority of controls is reachable.
func CanHaveQuorum(controls []*controlv1.NodeStatus) bool {
	return 2*len(nodeList(controls).selectStates(stateUnreachable)) < len(controls)
}

const frozenEffect = "Rollouts, rollbacks, revocations and all other changes are frozen"

// DiagnoseMissingLeader explains why no leader answers, from each control node's own answer to the operator.
// needsEveryNode means that those which answer cannot vote until all do, because a majority has rebooted or lost its disks.
func DiagnoseMissingLeader(controls []*controlv1.NodeStatus, needsEveryNode bool) *controlv1.Problem {
	switch unreachable := nodeList(controls).selectStates(stateUnreachable); {
	case len(unreachable) == len(controls):
		return controlUnreachable.newNodeProblem("No control node answers this machine. If they are down, rollouts, rollbacks, revocations and all other changes are frozen", controls)
	case !CanHaveQuorum(controls):
		return quorumLost.newNodeProblem(fmt.Sprintf("%s. %d of %d control nodes do not answer", frozenEffect, len(unreachable), len(controls)), unreachable)
	case needsEveryNode && len(unreachable) > 0:
		return quorumLost.newNodeProblem(frozenEffect+". After a reboot or a loss of disks, the others cannot form a quorum without", unreachable)
	default:
		return noLeader.newNodeProblem(frozenEffect+". These control nodes answer this machine, but have elected no leader", nodeList(controls).selectStates(stateNotReady))
	}
}

// DiagnoseLostLogs returns the problem of a group that can elect no leader, because at least half of its nodes have no log.
func DiagnoseLostLogs(emptyCount, controlCount int) *controlv1.Problem {
	problem := noLeader.newProblem(frozenEffect+". The control group has no log on %d of %s, so it cannot elect a leader.",
		emptyCount, english.Plural(controlCount, "node", ""))
	command := "`gulmora quorum override`"
	if emptyCount == controlCount {
		command = "`gulmora quorum restore FILE` with the latest backup"
	}
	problem.Advice = "Check that their data directories are mounted. If the data is lost, run " + command + "."
	return problem
}

func (d *diagnosis) checkControlGroup() {
	controls := d.listNodes(core.RoleControl)
	down := controls.selectStates(stateUnreachable, stateNotReady)
	margin := "The next failure loses the quorum"
	if spareCount := (len(controls)-1)/2 - len(down); spareCount > 0 {
		margin = fmt.Sprintf("The quorum survives the loss of %d more", spareCount)
	}
	d.addNodeProblem(controlNodeDown, margin+". "+describePart(down, controls, "control node")+" unreachable or not ready", down)
	if len(down) == 0 && len(controls) < minRedundantControlCount {
		d.addNodeProblem(controlNotRedundant, "The failure of one control node freezes all changes, and stops a fleet without witnesses, because the group has only", controls)
	}
	if recovery := d.status.GetRecovery(); recovery != "" {
		d.addProblem(recovering, "No lease is granted until the recovery ends: %s", recovery)
	}
	d.checkHistory()
	if witnesses := d.status.GetWitnesses(); witnesses.GetLacksQuorum() {
		names := witnesses.GetUnresponsiveWitnesses()
		d.addProblem(witnessQuorumLost, "No rollout, rollback, revocation, drain or removal takes effect, because no majority of witnesses reaches the leader. Missing: %s.", joinFirst(names)).Nodes = names
	}
	if limit := d.status.GetLeaseTtlWarning(); limit != "" {
		d.addProblem(leaseTTLLimited, "%s", limit)
	}
}

func (d *diagnosis) checkHistory() {
	refusing := slices.Concat(d.listNodes(core.RoleRouter), d.listNodes(core.RoleWorker)).selectStates(stateNotReady)
	switch state := d.status.GetHistoryState(); {
	case state == controlv1.HistoryState_HISTORY_STATE_CONFIRMED || state == controlv1.HistoryState_HISTORY_STATE_UNCONFIRMED:
		d.addNodeProblem(foreignRecord, "These nodes serve nothing, because their data directories were used in another fleet", refusing)
	case state == controlv1.HistoryState_HISTORY_STATE_LOST && len(refusing) == 0:
		d.addProblem(controlStateLost, "The control group does not continue the history of running nodes that it has not registered.")
	case state == controlv1.HistoryState_HISTORY_STATE_NEEDS_OVERRIDE:
		d.addNodeProblem(controlStateLost, "The control group's log is intact, so it needs an override and no restore. These nodes refuse it", refusing)
	default:
		d.addNodeProblem(controlStateLost, "The control group does not continue the history of these nodes, so they refuse it", refusing)
	}
}

func (d *diagnosis) checkOrigins() {
	origins := d.listNodes(core.RoleOrigin)
	down := origins.selectStates(stateUnreachable, stateNotReady)
	d.addNodeProblem(originDown, "Pushes and rollouts can fail. "+describePart(down, origins, "origin")+" unreachable or not ready", down)
}

func (d *diagnosis) checkRollout() {
	rollout := d.status.GetRollout()
	if d.status.GetEpoch() == 0 {
		d.addProblem(noVersion, "Every request is refused, because no version has been rolled out.")
	}
	if rollout.GetState() == controlv1.RolloutState_ROLLOUT_STATE_STALLED {
		d.addProblem(rolloutStalled, "The rollout of %s is stalled: %s", rollout.GetVersion(), rollout.GetReason()).Sites = rollout.GetBlockingSites()
	}
	if mismatch := d.status.GetSwaps().GetMismatch(); mismatch != "" {
		d.addProblem(swapMismatched, "Swaps of weights are disabled, because %s.", mismatch)
	}
	if cause := rollout.GetStaging().GetLimitedBy(); cause != "" {
		d.addProblem(transferPacketLoss, "The transfer of %s is limited by %s.", rollout.GetVersion(), cause)
	}
}

// checkSites reports a lost site instead of its routers, and a recovery instead of the lost sites.
func (d *diagnosis) checkSites() {
	routers, isSiteLost := d.listNodes(core.RoleRouter), map[string]bool{}
	d.addSiteProblem(healthUnknown, "The leader has no complete report yet from some routers of", func(site *controlv1.SiteStatus) (string, bool) {
		expectedCount := len(routers.selectSite(site.GetName()).selectStates(stateUnknown, controlv1.NodeState_NODE_STATE_RUNNING))
		return "", site.GetTraffic().GetReportingRouterCount() < int64(expectedCount) || expectedCount > 0 && site.GetWorkerCount() > 0 && site.RunningWorkerCount == nil
	})
	d.addSiteProblem(siteLost, "Requests to these sites fail, or will once their leases lapse", func(site *controlv1.SiteStatus) (detail string, _ bool) {
		own := routers.selectSite(site.GetName())
		switch {
		case site.GetDrained() || len(own) == 0 && site.GetWorkerCount() == 0:
		case len(own) == 0:
			detail = "it has workers, but no undrained router"
		case len(own.selectStates(stateUnreachable)) == len(own):
			detail = "no router reaches the leader"
		case site.GetWithdrawn():
			detail = "withdrawn until the other sites have committed the rollout"
		case !site.GetLive() && d.status.GetRecovery() == "":
			detail = "no lease"
		}
		isSiteLost[site.GetName()] = detail != ""
		return detail, detail != ""
	})
	d.addNodeProblem(routerDown, "These routers do not reach the leader, so their traffic is unknown",
		routers.selectStates(stateUnreachable).selectNodes(func(router *controlv1.NodeStatus) bool { return !isSiteLost[router.GetSite()] }))
	d.addNodeProblem(routerDiskFailed, "The disk is slow or accepts no writes on", routers.selectReasons((*controlv1.NodeStatus).GetDiskError))
}

func (d *diagnosis) checkWorkers() {
	workers := d.listNodes(core.RoleWorker)
	addProblem := func(code Code, summary string, affected nodeList) {
		d.addNodeProblem(code, fmt.Sprintf("%s on %d of %s", summary, len(affected), english.Plural(len(workers), "worker", "")), affected)
	}
	down := workers.selectStates(stateUnreachable)
	d.addNodeProblem(workerDown, describePart(down, workers, "worker")+" unreachable", down)
	addProblem(workerFailed, "An error prevents serving", workers.selectStates(controlv1.NodeState_NODE_STATE_FAILED))
	addProblem(engineStalled, "The engine produces no output", workers.selectStates(controlv1.NodeState_NODE_STATE_STALLED))
	addProblem(engineChanged, "The engine has changed outside an epoch", workers.selectReasons(func(worker *controlv1.NodeStatus) string {
		if !worker.GetEngineChanged() {
			return ""
		}
		return worker.GetEngineBuild()
	}))
	addProblem(workerDiskFailed, "The disk is full or accepts no writes", workers.selectReasons((*controlv1.NodeStatus).GetDiskError))
	addProblem(workerSlow, "The engine is much slower than comparable ones", workers.selectReasons(func(worker *controlv1.NodeStatus) string {
		switch {
		case worker.GetSlow():
			return DescribeSpeed(worker) + " of their speed"
		case worker.GetState() == controlv1.NodeState_NODE_STATE_EJECTED:
			return "a router has ejected it"
		default:
			return ""
		}
	}))
}

func (d *diagnosis) checkIdentities() {
	d.addNodeProblem(identityShared, "Two running machines have the identity of", nodeList(d.status.GetNodes()).selectReasons(func(node *controlv1.NodeStatus) string {
		if node.GetDuplicateAddress() == "" {
			return ""
		}
		return "a second process was refused, whose configured address is " + node.GetDuplicateAddress()
	}))
}

// countReloadingSlots returns the slots that a progressing cutover has taken out of service. The plan counts on
// the full workers and the queue that result, so those are no problem.
func (d *diagnosis) countReloadingSlots(site *controlv1.SiteStatus) int64 {
	if d.isRolloutWaiting() {
		return 0
	}
	return site.GetReloadingSlots()
}

// expectsQueue reports whether a progressing cutover explains a site's queue, which outlasts the reloads.
func (d *diagnosis) expectsQueue(site *controlv1.SiteStatus) bool {
	return d.countReloadingSlots(site) > 0 || d.status.GetHasCutoverQueue() && !d.isRolloutWaiting()
}

func (d *diagnosis) isRolloutWaiting() bool {
	rollout := d.status.GetRollout()
	state, isHeld := rollout.GetState(), rollout.GetStaged() || rollout.GetPaused() != nil
	return state == controlv1.RolloutState_ROLLOUT_STATE_STALLED || state == controlv1.RolloutState_ROLLOUT_STATE_STAGING && isHeld
}

func (d *diagnosis) checkCapacity() {
	if d.status.GetEpoch() == 0 {
		return // No slot can serve before the first rollout.
	}
	d.addSiteProblem(capacityLow, fmt.Sprintf("Under %d%% of the registered slots can serve", minServingPercent), func(site *controlv1.SiteStatus) (string, bool) {
		isLow := site.ServingSlots != nil && 100*(site.GetServingSlots()+d.countReloadingSlots(site)) < minServingPercent*site.GetRegisteredSlots()
		return fmt.Sprintf("%d of %d", site.GetServingSlots(), site.GetRegisteredSlots()), isLow && !site.GetDrained()
	})
	d.addSiteProblem(utilizationHigh, fmt.Sprintf("Over %d%% of the serving slots are occupied", maxUtilizationPercent), func(site *controlv1.SiteStatus) (string, bool) {
		occupiedSlots := controlapi.CountOccupiedSlots(site)
		isHigh := site.GetServingSlots() > 0 && 100*occupiedSlots > maxUtilizationPercent*site.GetServingSlots()
		return fmt.Sprintf("%d of %d", occupiedSlots, site.GetServingSlots()), isHigh && !d.expectsQueue(site)
	})
}
