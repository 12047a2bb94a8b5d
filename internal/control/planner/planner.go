package planner

import (
	"math"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
)

const (
	// packingLead is the seconds by which a drain starts before the reports show room for its streams. It covers the age of the
	// reports, the assignment and the streams' reserves. Until there is room, the streams stay where they are, and some end.
	packingLead         = 2
	maxPackingLeadShare = 0.25
	// retiredPackingLead replaces it while a wave may depend on the drain, because the projection lets none wait for room.
	retiredPackingLead = 0.8
	// maxMeasuredPrefillShare limits Fleet.PrefillSlots. Above it the measurement is mostly queueing, or the prefill of an engine that batches prompts.
	maxMeasuredPrefillShare = 0.6
)

// Policy is what the rollout permits.
type Policy struct {
	// Seed varies the order of the cohorts.
	Seed uint64
	// SlackShare is the share by which a version's slots should exceed its streams.
	SlackShare float64
	// MaxDelay is the longest wait of a request for which all clients move in one step.
	MaxDelay time.Duration
	// IsBlocked means that no wave can commit, whatever the capacity.
	IsBlocked bool
	// ShouldWithdraw returns all but one of the preloaded workers to Outgoing, if no wave can commit.
	ShouldWithdraw bool
	// CanaryShare limits the first wave, unless it is 0.
	CanaryShare float64
	// IsHeld defers further waves, and keeps capacity for a rollback.
	IsHeld          bool
	IsRollback      bool
	AcceptsShedding bool
	// MustShed means that Outgoing fails its clients, so that a plan that protects its requests would only prolong their failure.
	MustShed bool
	// IsOutgoingHung means that most of Outgoing's requests get no output.
	IsOutgoingHung bool
	// Slowdown is how many times longer a stream lasts on Outgoing than on Incoming, or 0 if that is not known.
	Slowdown float64
	// HasSlowTokens means that longer answers do not explain Slowdown.
	HasSlowTokens bool
	// FirstTokenDuration is the part of a stream on Outgoing that may be no shorter on Incoming.
	FirstTokenDuration time.Duration
	// IsCapacityGrowing means that a worker has recently become ready for Incoming.
	IsCapacityGrowing bool
	// IsBackingOff means that plans with the fallback margin have repeatedly stalled after their first reloads, so that none may start.
	IsBackingOff bool
}

// StallReason is why no sequence of waves moves all cohorts.
type StallReason int

const (
	// StallNone means that the waves only wait for workers to load.
	StallNone StallReason = iota
	// StallLoad means that every plan would delay requests for longer than routers queue them.
	StallLoad
	// StallFailure means that Incoming has failed on every worker that tried to load it, in the fleet or in one site, and no further one will try.
	StallFailure
	// StallCanary means that Outgoing cannot spare a worker for as long as a canary bakes.
	StallCanary
	// StallConfirmation replaces StallLoad if engines could swap, but Outgoing cannot spare a worker to confirm Incoming.
	StallConfirmation
	// StallTrial means that Outgoing cannot spare a worker of a site that must try Incoming before the first wave.
	StallTrial
)

// Plan is the next step of a cutover.
type Plan struct {
	// Workers is Fleet.Workers with the new assignments.
	Workers []Worker
	// WorkersAtCommit also has the drains that a last Wave permits, if it becomes active within activationDelay. Otherwise it is Workers.
	WorkersAtCommit []Worker
	// Wave has the cohorts that should move from Outgoing to Incoming now.
	Wave        core.CohortSet
	StallReason StallReason
	// StalledRegion, unless empty, is the only part of the fleet to which StallReason applies.
	StalledRegion core.RegionName
	// AwaitsConfirmation means that no wave should commit before a worker has confirmed Incoming.
	AwaitsConfirmation bool
	// UntriedSiteIndexes has the sites in which a worker must load Incoming before the first wave.
	UntriedSiteIndexes []int
	// Preparation is the zero value unless the plan starts engines that then sleep.
	Preparation Preparation
	// RoundCount is how many times workers must load before the last cohort can move.
	RoundCount int
	// TimeLeft is the expected time until then.
	TimeLeft time.Duration
	// Delay is the longest wait of a request that the remaining waves are expected to cause.
	Delay time.Duration
}

// planner computes one Plan.
type planner struct {
	Fleet
	Policy
	// remaining has the cohorts that must still move, and order lists them.
	remaining core.CohortSet
	order     cohortOrder
	// totalStreams is the demand of all cohorts, and remainingStreams what Incoming does not admit yet.
	totalStreams, remainingStreams float64
	// meanDuration is the seconds of a mean stream, and reloadTime those of one round of reloads.
	meanDuration, reloadTime float64
	// minLoadDuration is how long half of the current loads have already taken.
	minLoadDuration time.Duration
	stepTurnovers   [stepCount]float64
	margin          margin
	regions         []*regionPlanner
	// regionKeptSlots is sumRegionKeptSlots before the plan.
	regionKeptSlots float64
}

// nextStep is how the remaining cohorts would move.
type nextStep struct {
	forecast forecast
	// forced is valid only with isForced.
	forced   forcedStep
	isForced bool
}

// ComputePlan does not modify fleet.
func ComputePlan(fleet *Fleet, policy Policy) Plan {
	p := newPlanner(fleet, policy)
	step, stallReason := p.chooseStep()
	var stalledRegion core.RegionName
	if region := p.findStalledRegion(); region != nil && stallReason == StallNone {
		step, stallReason, stalledRegion = nextStep{}, region.stallReason, region.name
	}
	plan := Plan{
		Workers: p.Workers, StallReason: stallReason, StalledRegion: stalledRegion,
		RoundCount: step.forecast.roundCount, TimeLeft: toDuration(step.forecast.seconds), Delay: toDuration(step.forecast.delay),
	}
	allocator := allocator{p}
	allocator.packRetiredVersion()
	allocator.keepReserve(Retired)
	if isFinal := allocator.prepare(&plan, step) || allocator.prove(&plan, step); !isFinal {
		allocator.move(&plan, step)
	}
	if stallReason != StallFailure && p.hasStandingQueue() {
		allocator.relieveIncoming(&plan)
	}
	if len(plan.UntriedSiteIndexes) > 0 || p.awaitsSiteVerdict(plan.Wave) {
		plan.Wave = core.CohortSet{}
	}
	allocator.applyRegionLimits(&plan)
	plan.WorkersAtCommit = p.planDrainsAtCommit(plan.Wave)
	return plan
}

func (p *planner) chooseStep() (step nextStep, stallReason StallReason) {
	step.forecast, stallReason = p.chooseMargin()
	if step.forced, step.isForced = p.chooseForcedStep(stallReason, step.forecast.roundCount); step.isForced {
		step.forecast.roundCount, step.forecast.seconds, stallReason = 1, p.reloadTime, StallNone
	}
	return step, stallReason
}

func newPlanner(fleet *Fleet, policy Policy) *planner {
	p := &planner{Fleet: *fleet, Policy: policy, remaining: fleet.Cohorts[Outgoing].Subtract(fleet.Cohorts[Incoming])}
	p.Workers = slices.Clone(fleet.Workers)
	for index := range p.Workers {
		p.Workers[index].LoadDuration += p.getUncoveredTimingError()
	}
	maxPrefillSlots := maxMeasuredPrefillShare * p.sumSlots(matchAll)
	p.PrefillSlots, p.ColdPrefillSlots = min(p.PrefillSlots, maxPrefillSlots), min(p.ColdPrefillSlots, maxPrefillSlots)
	p.totalStreams = p.SumDemand(core.GetAllCohorts()).GetStreamCount()
	p.remainingStreams = p.totalStreams - p.SumDemand(p.Cohorts[Incoming]).GetStreamCount()
	p.order, p.meanDuration, p.stepTurnovers = p.orderCohorts(), p.getMeanDuration(), p.computeStepTurnovers()
	p.minLoadDuration = p.getMedianLoadPhase()
	p.reloadTime = p.estimateReloadTime()
	p.margin = p.newPreferredMargin()
	p.regions = newRegionPlanners(fleet, policy)
	p.regionKeptSlots = p.sumRegionKeptSlots()
	return p
}

// getMedianLoadPhase counts ready workers as 0, so that a few loads that hang change no estimate.
func (p *planner) getMedianLoadPhase() time.Duration {
	durations := []time.Duration{0}
	for index := range p.Workers {
		if worker := &p.Workers[index]; worker.isPlanned(Incoming) && !worker.IsDraining() {
			durations = append(durations, worker.PhaseDuration)
		}
	}
	slices.Sort(durations)
	return durations[(len(durations)-1)/2]
}

// estimateReloadTime returns the seconds that the slowest worker takes, among the fastest ones that together carry the load.
func (p *planner) estimateReloadTime() float64 {
	reloads := make([]reload, len(p.Workers))
	for index := range p.Workers {
		reloads[index] = p.newReload(&p.Workers[index])
	}
	slices.SortFunc(reloads, compareReloads)
	seconds, slots := float64(assignmentDelay), 0.0
	for index := 0; index < len(reloads) && slots <= p.totalStreams; index++ {
		seconds, slots = reloads[index].getDuration(), slots+reloads[index].slots
	}
	return seconds
}

// chooseMargin lowers p.margin if the preferred one delays requests by more than the policy permits.
func (p *planner) chooseMargin() (forecast, StallReason) {
	if p.remaining.IsEmpty() {
		return forecast{}, StallNone
	}
	if p.isFailureGeneral() {
		return forecast{}, StallFailure
	}
	if preferred := p.forecastWaves(p.margin, false); preferred.delay <= p.getDelayLimit(p.totalStreams) {
		return preferred, StallNone
	}
	fallbackMargin := p.newFallbackMargin()
	result := p.forecastWaves(fallbackMargin, true)
	switch {
	case result.lacksCanaryWorker:
		return forecast{}, StallCanary
	case math.IsInf(result.delay, 1) || p.IsBackingOff:
		return forecast{}, StallLoad
	}
	p.margin = fallbackMargin
	return result, StallNone
}

func toDuration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

func (p *planner) isFirstWave() bool { return p.Cohorts[Incoming].IsEmpty() }

// getPreloadSlotLimit divides the spare slots equally before the first wave,
// when either version may have to carry the whole load.
func (p *planner) getPreloadSlotLimit() float64 {
	if !p.isFirstWave() {
		return math.Inf(1)
	}
	return max(p.getEqualShareSlots(), p.margin.getSlots(p.totalStreams))
}

// getEqualShareSlots returns the slots of each version if they divide the single-resident workers equally.
func (p *planner) getEqualShareSlots() float64 {
	return p.sumSlots(matchAll) - p.sumSlots(matchSingleResident)/2
}

// getHoldSlotLimit leaves Outgoing enough for all cohorts, and at least an equal share, unless Incoming needs those slots itself.
// The workers on which Incoming has failed are part of its share.
func (p *planner) getHoldSlotLimit() float64 {
	spareSlots := p.sumSlots(matchAll) - p.margin.getSlots(p.totalStreams) - p.getLargestWorkerSlots(matchAll)
	return max(p.getNeededSlots(Incoming), min(spareSlots, p.getEqualShareSlots())-p.sumSlots(matchFailedLoad))
}

// getNeededSlots returns the ready slots that the version of role must keep.
func (p *planner) getNeededSlots(role Role) float64 {
	if role == Retired && p.sumSlots(matchSingleResident) == 0 {
		// Outgoing's streams take some of the same workers' slots.
		return p.countStreams(role) * (1 + minSlackShare)
	}
	if p.Cohorts[role].IsEmpty() {
		return p.getPackedSlots(role)
	}
	return p.margin.getSlotsForOpenStreams(p.SumDemand(p.Cohorts[role]).GetStreamCount(), p.countStreams(role))
}

// getPackedSlots returns the slots that the streams of role need after packingLead, if it admits no further ones.
func (p *planner) getPackedSlots(role Role) float64 {
	lead := float64(packingLead)
	if role == Retired {
		lead = retiredPackingLead
	}
	return p.countStreams(role) * (1 - min(p.getTurnover(lead), maxPackingLeadShare))
}

func (p *planner) getLargestWorkerSlots(matches func(*Worker) bool) float64 {
	var slots float64
	for index := range p.Workers {
		if worker := &p.Workers[index]; matches(worker) {
			slots = max(slots, worker.Slots)
		}
	}
	return slots
}
