package leader

import (
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/control/planner"
	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	// A plan's lifetime keeps planning under a tenth of the leader's time, whatever the rate of reports.
	// It is shorter while the next plan may commit a wave.
	minPlanLifetime           = 50 * time.Millisecond
	planLifetimePerWorker     = 80 * time.Microsecond
	wavePlanLifetimePerWorker = 40 * time.Microsecond
	// minWaveInterval lets workers that become ready at about the same time share a wave.
	minWaveInterval = 2 * time.Second
	// minAssignmentInterval bounds the renewals that new assignments cause.
	minAssignmentInterval = 250 * time.Millisecond
	// routineLoadingShare of the slots may be restarting at any time in a large fleet.
	routineLoadingShare = 0.03
	// minJoinInterval bounds how often joining workers change the registry, which makes their sites' reports stale for the gate.
	minJoinInterval = 2 * time.Second
)

// capacityPlan is the planner's result for one state and one set of reports.
type capacityPlan struct {
	planner.Plan
	fleet      *measuredFleet
	stateIndex uint64
	// liveSites change with the leases, which stateIndex does not cover.
	liveSites         []state.SiteGate
	policy            planner.Policy
	computedAt        clock.Instant
	isCommitPermitted bool
}

func (p *capacityPlan) hasExpired(now clock.Instant) bool {
	return now.Sub(p.computedAt) >= p.getLifetime()
}

// getLifetime is 0 for a nil plan.
func (p *capacityPlan) getLifetime() time.Duration {
	if p == nil {
		return 0
	}
	if p.isCommitPermitted {
		return max(minPlanLifetime, time.Duration(len(p.Workers))*wavePlanLifetimePerWorker)
	}
	return max(minPlanLifetime, time.Duration(len(p.Workers))*planLifetimePerWorker)
}

func (p *capacityPlan) hasLiveSites(gate state.Gate) bool {
	return slices.EqualFunc(p.liveSites, gate.Sites, func(first, second state.SiteGate) bool { return first.Name == second.Name })
}

func (a assessment) getPlan() *capacityPlan {
	stateIndex, policy := a.state.GetDesiredState().GetLogIndex(), a.newPolicy()
	if a.plan == nil || a.plan.stateIndex != stateIndex || a.plan.policy != policy || !a.plan.hasLiveSites(a.gate) || a.plan.hasExpired(a.now) {
		fleet := a.measureFleet()
		a.plan = &capacityPlan{Plan: planner.ComputePlan(&fleet.Fleet, policy), fleet: fleet, stateIndex: stateIndex, liveSites: a.gate.Sites, policy: policy, computedAt: a.now}
		a.plan.isCommitPermitted = a.isCommitPermitted()
		a.demand.cutoverQueue.recordPlan(a.plan.Plan, a.now)
	}
	return a.plan
}

func (a assessment) newPolicy() planner.Policy {
	options := a.rollout.GetOptions()
	policy := planner.Policy{
		Seed:              a.rollout.GetId(),
		SlackShare:        a.config.CapacitySlack,
		MaxDelay:          a.getMaxDelay(),
		IsBlocked:         !a.isGateExpected() || options.GetStageOnly(),
		ShouldWithdraw:    a.shouldWithdraw() || options.GetStageOnly(),
		IsHeld:            a.state.IsRolloutHeld(),
		IsRollback:        state.IsRollback(a.rollout),
		AcceptsShedding:   options.GetAcceptShedding() || options.GetUrgent(),
		IsCapacityGrowing: a.now.Sub(a.progress.grownAt) < a.config.CapacityGrowthTimeout,
	}
	if !policy.IsRollback && !options.GetUrgent() {
		policy.CanaryShare = options.GetCanaryShare()
		policy.IsBackingOff = a.rollout.GetEpoch() == 0 && a.now < a.progress.backoff.endsAt
	}
	a.reviewOutgoing().applyToPolicy(&policy)
	return policy
}

func (a assessment) getMaxDelay() time.Duration {
	if maxDelay := a.rollout.GetOptions().GetMaxDelay(); maxDelay != nil {
		return maxDelay.AsDuration()
	}
	return a.config.MaxDelay
}

// isGateExpected reports whether the gate passes, or lacks only new reports because workers keep the files of the previous version.
func (a assessment) isGateExpected() bool {
	isReturn := state.IsRollback(a.rollout) && a.rollout.GetEpoch() == 0 && a.rollout.GetVersion() == a.state.GetDesiredState().GetPrevious().GetName()
	return a.gate.Passes() || isReturn && !a.progress.isStalled && !a.progress.hasFailure
}

// selectCurrentWave is selectWave with a plan of the same reports as the gate. A cached plan
// can predate the report that lets the gate pass, and with it every change of that site's workers.
func (a assessment) selectCurrentWave() (deferred core.CohortSet, isDue bool) {
	if deferred, isDue = a.selectWave(); isDue && a.plan != nil && a.plan.computedAt != a.now {
		a.plan = nil
		return a.selectWave()
	}
	return deferred, isDue
}

// selectWave returns the cohorts that the next wave leaves behind. It requires that a commit is permitted.
func (a assessment) selectWave() (deferred core.CohortSet, isDue bool) {
	if a.rollout.GetOptions().GetUrgent() {
		// Once one worker is ready, its verdict is near. A commit before it would restart every engine.
		return deferred, a.hasPassedChecks() && (!a.hasReadyWorker() || !a.getPlan().AwaitsConfirmation)
	}
	if a.state.GetDesiredState().GetEpoch() == 0 {
		return deferred, !slices.ContainsFunc(a.gate.Sites, lacksLoadedSlots)
	}
	plan := a.getPlan()
	deferred = plan.fleet.Cohorts[planner.Outgoing].Subtract(plan.Wave)
	switch {
	case plan.fleet.lacksReport:
		return deferred, false
	case a.rollout.GetEpoch() == 0:
		// Cohorts that already have the version take its new epoch at once.
		return deferred, deferred != core.GetAllCohorts()
	default:
		return deferred, deferred.IsEmpty() || !plan.Wave.IsEmpty() && a.now.Sub(a.fenceAppendedAt) >= minWaveInterval
	}
}

// lacksLoadedSlots applies the gate to loaded workers only. Before the first epoch, no measured load shows how many are needed.
func lacksLoadedSlots(site state.SiteGate) bool {
	return !controlapi.MeetsGate(site.Capacity.GetReadySlots(), site.RegisteredSlots)
}

func (a assessment) hasReadyWorker() bool {
	return slices.ContainsFunc(a.gate.Sites, func(site state.SiteGate) bool { return site.Capacity.GetReadySlots() > 0 })
}

// hasPassedChecks reports whether the rollout's version is ready on a worker, or has served before and has not
// failed to load since. The gate does not imply it, because single-resident workers count once they have its files.
func (a assessment) hasPassedChecks() bool {
	if a.hasReadyWorker() {
		return true
	}
	_, hasServed := a.findEarlierCommit()
	return hasServed && !slices.ContainsFunc(a.getPlan().Workers, func(worker planner.Worker) bool { return worker.HasFailedToLoad() || worker.IsRetry })
}

// findEarlierCommit returns the latest committed rollout of the incoming version. It is nil if that has left the history.
func (a assessment) findEarlierCommit() (_ *controlv1.Rollout, hasServed bool) {
	for _, rollout := range slices.Backward(a.state.ListRollouts()) {
		if rollout.GetVersion() == a.rollout.GetVersion() && rollout.GetEpoch() != 0 {
			return rollout, true
		}
	}
	return nil, a.rollout.GetVersion() == a.state.GetDesiredState().GetPrevious().GetName()
}

// hasSiteServed reports whether the incoming version has served before, and site was live at its commit or at the one that replaced it.
func (a assessment) hasSiteServed(site string) bool {
	earlier, hasServed := a.findEarlierCommit()
	shares := earlier.GetShares()
	if len(shares) == 0 { // A recovery records none.
		return hasServed
	}
	later := a.state.ListRollouts()[slices.Index(a.state.ListRollouts(), earlier)+1:]
	if index := slices.IndexFunc(later, func(rollout *controlv1.Rollout) bool { return rollout.GetEpoch() != 0 }); index >= 0 {
		shares = slices.Concat(shares, later[index].GetShares())
	}
	return slices.ContainsFunc(shares, func(share *controlv1.SiteShare) bool { return share.GetSite() == site })
}

// proposeAssignments logs the plan's changes. It also lists every single-resident
// worker that has no assignment, because a commit changes the default.
func (s step) proposeAssignments(plan *capacityPlan, isCommitNext bool) {
	desired, fleet := s.state.GetDesiredState(), plan.fleet
	isRollbackNext := controlapi.IsWavePending(desired) && state.IsRollback(s.state.GetStagingRollout())
	if desired.GetEpoch() == 0 || isRollbackNext || fleet.lacksReport && s.awaitsFirstReports(s.now) {
		return
	}
	changes, isSettled := fleet.reassignAbsentWorkers(desired), s.state.GetIncomingRollout() == nil
	isSettled = isSettled && !hasReloadsLeft(plan.Workers)
	reassignedCount := 0
	workers := plan.Workers
	if isCommitNext && s.canActivateEarly() {
		workers = plan.WorkersAtCommit
	}
	for index, worker := range workers {
		name, version := fleet.workerNames[index], fleet.versions[worker.Assignment]
		isSettled = isSettled && worker.Assignment == planner.Incoming
		if worker.Assignment != fleet.Workers[index].Assignment {
			changes[name] = version.GetName()
			reassignedCount++
		} else if worker.IsSingleResident && controlapi.FindAssignment(desired, name) == nil {
			changes[name] = version.GetName()
		}
	}
	switch hasAssignments := len(desired.GetAssignments()) > 0; {
	case isSettled && hasAssignments:
		clear(changes)
	case len(changes) == 0 || reassignedCount == 0 && !hasAssignments && !isCommitNext:
		return
	}
	s.lastAssignmentAt = s.now
	s.progress.backoff.recordPlan(plan, s.config.StallTimeout, s.now)
	s.options.Logger.Info("assignments proposed", "version", fleet.versions[planner.Incoming].GetName(), "worker_count", reassignedCount,
		"round_count", plan.RoundCount, "predicted_delay", plan.Delay.Round(time.Millisecond).String())
	assign := &controlv1.AssignWorkers{RolloutId: s.state.GetIncomingRollout().GetId(), Changes: changes}
	s.propose(proposal{entry: &controlv1.Entry{Operation: &controlv1.Entry_AssignWorkers{AssignWorkers: assign}}})
}

// hasReloadsLeft reports whether the assignments must remain, because routers let requests wait for reloads only while there are any.
// It omits a worker whose reload is overdue by reloadStallTimeout, which may never end.
func hasReloadsLeft(workers []planner.Worker) bool {
	var slots, loadingSlots float64
	for _, worker := range workers {
		slots += worker.Slots
		isOverdue := worker.PhaseDuration > worker.LoadDuration+reloadStallTimeout
		if worker.IsLoading() && worker.IsSingleResident && worker.States[planner.Incoming] == planner.StateVerified && !isOverdue {
			loadingSlots += worker.Slots
		}
	}
	return loadingSlots > routineLoadingShare*slots
}

// proposeJoins adds the joining workers that have loaded a version to the gate.
func (s step) proposeJoins() {
	// A second proposal for the same worker would pair it with a second loss.
	if s.now.Sub(s.lastJoinAt) < minJoinInterval || isPending(s.leader, (*controlv1.Entry).GetCompleteJoin) {
		return
	}
	// If no other worker is left, a rollout is the only way for workers that cannot load the current version to load any.
	isFleetEmpty := !slices.ContainsFunc(s.state.ListSites(), func(site state.Site) bool { return site.UndrainedSlots > 0 })
	isNeeded := isFleetEmpty && s.state.GetIncomingRollout() != nil
	join := &controlv1.CompleteJoin{}
	for _, site := range s.state.ListSites() {
		if !site.HasJoiningWorker {
			continue
		}
		for _, worker := range s.listSiteWorkers(site, s.now) {
			if worker.member.GetJoining() && (isNeeded || slices.ContainsFunc(worker.report.GetVersions(), controlapi.IsReady)) {
				join.Workers = append(join.Workers, worker.member.GetName())
			}
		}
	}
	if len(join.Workers) > 0 {
		s.lastJoinAt, join.ReplacedWorkers = s.now, s.listReplacedWorkers(join.GetWorkers())
		s.propose(proposal{entry: &controlv1.Entry{Operation: &controlv1.Entry_CompleteJoin{CompleteJoin: join}}})
	}
}
