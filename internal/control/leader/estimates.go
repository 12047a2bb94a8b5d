package leader

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/control/planner"
	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/control/swapcheck"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// estimateLifetimePerWorker keeps the estimates under a hundredth of the leader's time, however often dashboards ask for them.
const estimateLifetimePerWorker = 10 * time.Millisecond

// estimateCache is the latest result of listEstimates.
type estimateCache struct {
	estimates        []*controlv1.ReleaseEstimate
	rolloutID, epoch uint64
	expiresAt        clock.Instant
}

// listEstimates says how the incoming version would be rolled out and back or, until a worker has inspected one, each kind of release.
// Without a rollout it adds `rollout undo`. It is empty once clients are moving, and during a rollback.
func (l *leader) listEstimates(now clock.Instant) []*controlv1.ReleaseEstimate {
	rollout, desired := l.state.GetIncomingRollout(), l.state.GetDesiredState()
	if desired.GetEpoch() == 0 || rollout.GetEpoch() != 0 || state.IsRollback(rollout) || controlapi.IsCutoverPending(desired) || l.awaitsFirstReports(now) {
		return nil
	}
	cache := &l.estimates
	// The next report may be the first with a forecast for the incoming version.
	isProvisional := len(cache.estimates) == 0 || cache.estimates[0].GetVersion() != rollout.GetVersion()
	if now >= cache.expiresAt || cache.rolloutID != rollout.GetId() || cache.epoch != desired.GetEpoch() || isProvisional && l.hasInspectedWorker(now) {
		a := l.assessRollout(now)
		e := estimator{a, a.measureFleet()}
		*cache = estimateCache{e.listEstimates(), rollout.GetId(), desired.GetEpoch(), now.Add(time.Duration(len(e.fleet.Workers)) * estimateLifetimePerWorker)}
	}
	return cache.estimates
}

// hasInspectedWorker reports whether a worker has a forecast for the incoming version or, without one, for the next release.
func (l *leader) hasInspectedWorker(now clock.Instant) bool {
	return slices.ContainsFunc(l.state.ListSites(), func(site state.Site) bool {
		return slices.ContainsFunc(l.listSiteWorkers(site, now), func(worker siteWorker) bool { return l.findNextLoad(worker.report) != nil })
	})
}

// estimator applies the planner to the present workers and load, as if all of them served one version.
type estimator struct {
	assessment
	fleet *measuredFleet
}

func (e estimator) listEstimates() (estimates []*controlv1.ReleaseEstimate) {
	if e.fleet.lacksReport || len(e.fleet.Workers) == 0 {
		return nil
	}
	nextLoads := e.listForecasts(func(index int) *controlv1.LoadForecast { return e.fleet.loadForecasts[index].nextRelease })
	if e.rollout != nil {
		if forecasts := e.listForecasts(func(index int) *controlv1.LoadForecast { return e.fleet.incomingReports[index].GetLoadForecast() }); forecasts != nil {
			return append(estimates, e.estimateRelease(e.rollout.GetVersion(), forecasts, swapsMostly(forecasts)))
		}
	}
	if swapsMostly(nextLoads) {
		estimates = append(estimates, e.estimateRelease("", nextLoads, true))
	}
	if nextLoads != nil {
		estimates = append(estimates, e.estimateRelease("", nextLoads, false))
	}
	if previous := e.state.GetDesiredState().GetPrevious(); e.rollout == nil && previous != nil && e.fleet.versions[planner.Outgoing] == previous {
		if forecasts := e.listForecasts(func(index int) *controlv1.LoadForecast { return e.fleet.loadForecasts[index].outgoing }); forecasts != nil {
			estimate := &controlv1.ReleaseEstimate{Version: previous.GetName(), Rollback: encodeEstimate(e.estimateRollback(forecasts))}
			estimate.Description = fmt.Sprintf("A rollback to %s %s.", previous.GetName(), describeCutover(estimate.GetRollback(), "would"))
			estimates = append(estimates, estimate)
		}
	}
	return estimates
}

// listForecasts returns one forecast for each worker, or nil if none has any. A worker without one gets a typical one.
func (e estimator) listForecasts(getForecast func(index int) *controlv1.LoadForecast) []*controlv1.LoadForecast {
	forecasts := make([]*controlv1.LoadForecast, len(e.fleet.Workers))
	for index := range forecasts {
		forecasts[index] = getForecast(index)
	}
	known := slices.DeleteFunc(slices.Clone(forecasts), func(forecast *controlv1.LoadForecast) bool { return forecast == nil })
	if len(known) == 0 {
		return nil
	}
	slices.SortFunc(known, func(first, second *controlv1.LoadForecast) int {
		return cmp.Compare(first.GetDuration().AsDuration(), second.GetDuration().AsDuration())
	})
	for index := range forecasts {
		forecasts[index] = cmp.Or(forecasts[index], known[len(known)/2])
	}
	return forecasts
}

func swapsMostly(forecasts []*controlv1.LoadForecast) bool {
	otherCount := len(slices.DeleteFunc(slices.Clone(forecasts), (*controlv1.LoadForecast).GetSwaps))
	return 2*otherCount < len(forecasts)
}

// estimateRelease takes the forecasts of version, or of a release with the present profile. Unless maySwap, every worker without a sleeper of version starts an engine.
func (e estimator) estimateRelease(version string, forecasts []*controlv1.LoadForecast, maySwap bool) *controlv1.ReleaseEstimate {
	loads, returns := make([]*controlv1.LoadForecast, len(forecasts)), make([]*controlv1.LoadForecast, len(forecasts))
	var confirmationTime time.Duration
	for index, forecast := range forecasts {
		if loads[index], returns[index] = forecast, forecast; maySwap && forecast.GetSwaps() {
			if e.needsConfirmingStart(forecast.GetScope()) {
				confirmationTime = max(confirmationTime, cmp.Or(forecast.GetStartDuration().AsDuration(), unknownLoadDuration))
			}
			continue
		}
		start := &controlv1.LoadForecast{Duration: forecast.GetDuration(), KeepsSleeper: forecast.GetKeepsSleeper(), SwitchDuration: forecast.GetSwitchDuration()}
		if forecast.GetSwaps() || forecast.GetWakes() {
			start.Duration = forecast.GetStartDuration()
		}
		if loads[index], returns[index] = start, start; start.GetKeepsSleeper() {
			returns[index] = &controlv1.LoadForecast{Wakes: true, KeepsSleeper: true, Duration: durationpb.New(newSleepState(start, nil).SwitchDuration)}
		}
		if forecast.GetWakes() {
			loads[index] = forecast
		}
	}
	policy := planner.Policy{SlackShare: e.config.CapacitySlack, MaxDelay: e.getMaxDelay()}
	rollout := planner.EstimateCutover(e.newSteadyFleet(loads, false), policy)
	rollout.Duration += confirmationTime
	estimate := &controlv1.ReleaseEstimate{Version: version, Swaps: maySwap, Rollout: encodeEstimate(rollout), Rollback: encodeEstimate(e.estimateRollback(returns))}
	subject := "A release that needs new engines"
	if maySwap {
		subject = "A release that engines swap to"
	}
	if version != "" {
		subject = "The rollout of " + version
	}
	estimate.Description = fmt.Sprintf("%s %s. Its rollback %s.", subject, describeCutover(estimate.GetRollout(), "would, after the transfer,"), describeCutover(estimate.GetRollback(), "would"))
	return estimate
}

func (e estimator) needsConfirmingStart(scope *controlv1.SwapScope) bool {
	desired := e.state.GetDesiredState()
	return scope != nil && e.swapJob.GetConfirmation(desired, scope, desired.GetTarget().GetDigest()) == swapcheck.ConfirmationByStart
}

func (e estimator) estimateRollback(forecasts []*controlv1.LoadForecast) planner.Estimate {
	return planner.EstimateCutover(e.newSteadyFleet(forecasts, true), planner.Policy{SlackShare: e.config.CapacitySlack, MaxDelay: e.config.MaxDelay, IsRollback: true})
}

// newSteadyFleet returns the fleet with all clients on Outgoing, and with Incoming's files on every worker.
func (e estimator) newSteadyFleet(forecasts []*controlv1.LoadForecast, isRollback bool) *planner.Fleet {
	fleet := e.fleet.Fleet
	fleet.Cohorts = [planner.RoleCount]core.CohortSet{planner.Outgoing: core.GetAllCohorts()}
	fleet.Sites, fleet.Workers = make([]planner.Site, len(fleet.Sites)), slices.Clone(fleet.Workers)
	for index := range fleet.Sites {
		fleet.Sites[index].StreamCounts[planner.Outgoing] = fleet.SumDemand(core.GetAllCohorts()).Smoothed / float64(len(fleet.Sites))
		fleet.Sites[index].HasServedIncoming = isRollback
	}
	for index, measured := range e.fleet.Workers {
		forecast := forecasts[index]
		worker := planner.Worker{
			SiteIndex: measured.SiteIndex, Slots: measured.Slots, IsSingleResident: measured.IsSingleResident, UnmovableStreamCount: measured.UnmovableStreamCount,
			States:       [planner.RoleCount]planner.VersionState{planner.Incoming: planner.StateVerified, planner.Outgoing: planner.StateReady},
			LoadDuration: cmp.Or(forecast.GetDuration().AsDuration(), e.getRecordedSwapDuration(forecast), unknownLoadDuration),
		}
		if worker.IsSingleResident {
			worker.Assignment, worker.SleepState = planner.Outgoing, newSleepState(forecast, nil)
		} else if isRollback {
			worker.States[planner.Incoming] = planner.StateReady
		}
		fleet.Workers[index] = worker
	}
	return &fleet
}

// getRecordedSwapDuration applies to a worker that has not swapped yet. It is 0 for a start.
func (e estimator) getRecordedSwapDuration(forecast *controlv1.LoadForecast) time.Duration {
	if !forecast.GetSwaps() {
		return 0
	}
	return cmp.Or(controlapi.FindScopeRecord(e.state.GetDesiredState(), forecast.GetScope()).GetSwapDuration().AsDuration(), unknownSwitchDuration)
}

func encodeEstimate(estimate planner.Estimate) *controlv1.CutoverEstimate {
	encoded := &controlv1.CutoverEstimate{Stalls: estimate.IsStalled, PreparationRoundCount: uint32(estimate.Preparation.RoundCount)}
	if !estimate.IsStalled {
		encoded.Duration = durationpb.New(max(estimate.Duration.Round(time.Second), time.Second))
		encoded.Delay, encoded.WaveCount = durationpb.New(estimate.Delay.Round(time.Second)), uint32(estimate.WaveCount)
	}
	return encoded
}

// describeCutover returns a predicate that begins with modalVerb.
func describeCutover(estimate *controlv1.CutoverEstimate, modalVerb string) string {
	if estimate.GetStalls() {
		return modalVerb + " stall at the present load"
	}
	text := fmt.Sprintf("%s take about %v", modalVerb, estimate.GetDuration().AsDuration())
	if count := estimate.GetPreparationRoundCount(); count > 0 {
		text += fmt.Sprintf(" with %s of starts", english.Plural(int(count), "round", ""))
	}
	if estimate.GetWaveCount() > 1 {
		text += fmt.Sprintf(" in %d waves", estimate.GetWaveCount())
	}
	if delay := estimate.GetDelay().AsDuration(); delay > 0 {
		text += fmt.Sprintf(", and delay requests by up to %v", delay)
	}
	return text
}
