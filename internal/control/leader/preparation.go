package leader

import (
	"cmp"
	"fmt"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/gulmora/gulmora/internal/control/planner"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// unknownSwitchDuration applies to a worker whose engine has never slept.
const unknownSwitchDuration = 10 * time.Second

// newSleepState takes a single-resident worker's forecasts, which may be nil, for the incoming and the outgoing version.
func newSleepState(incoming, outgoing *controlv1.LoadForecast) planner.SleepState {
	state := planner.SleepState{
		NeedsStart: incoming != nil && !incoming.GetSwaps() && !incoming.GetWakes(),
		CanSleep:   cmp.Or(incoming, outgoing).GetKeepsSleeper() && !incoming.GetSwaps(),
	}
	state.HasSleeper[planner.Incoming], state.HasSleeper[planner.Outgoing] = incoming.GetWakes(), outgoing.GetWakes()
	if state.CanSleep {
		state.SwitchDuration = cmp.Or(cmp.Or(incoming.GetSwitchDuration(), outgoing.GetSwitchDuration()).AsDuration(), unknownSwitchDuration)
	}
	return state
}

// completeSleepStates lets the workers that have not inspected the incoming version follow the majority of the others.
// A sleeper shows that its site has loaded the version, also to a new leader.
func (f *measuredFleet) completeSleepStates() {
	var uninspected []int
	swapBalance := 0
	for index, worker := range f.Workers {
		site := &f.Sites[worker.SiteIndex]
		site.HasLoadedIncoming = site.HasLoadedIncoming || worker.HasSleeper[planner.Incoming]
		switch report := f.incomingReports[index]; {
		case !worker.IsSingleResident:
		case report.GetLoadForecast().GetSwaps():
			swapBalance++
		case report.GetLoadForecast() != nil:
			swapBalance--
		case convertVersionState(report) < planner.StateDraining:
			uninspected = append(uninspected, index)
		}
	}
	for _, index := range uninspected {
		if next := f.loadForecasts[index].nextRelease; swapBalance < 0 {
			hasSleeper := f.Workers[index].HasSleeper
			f.Workers[index].SleepState = newSleepState(&controlv1.LoadForecast{KeepsSleeper: next.GetKeepsSleeper(), SwitchDuration: next.GetSwitchDuration()}, nil)
			f.Workers[index].HasSleeper = hasSleeper
		}
	}
}

// newPreparationBlocker requires a running Plan.Preparation.
func (a assessment) newPreparationBlocker() blocker {
	starting := a.selectWorkers((*planner.Worker).IsStarting)
	asleep := a.selectWorkers(func(worker *planner.Worker) bool { return worker.HasSleeper[planner.Incoming] })
	result := blocker{
		since: a.progress.capacityAdvancedAt.Add(reloadStallTimeout),
		reason: fmt.Sprintf("preparing %s while all clients stay on %s: its engine is starting on %s and asleep on %d",
			a.rollout.GetVersion(), a.state.GetDesiredState().GetCurrent().GetName(), english.Plural(len(starting.names), "worker", ""), len(asleep.names)),
		remedy: "check the engines that `gulmora node list` shows as loading; " + urgentRemedy,
	}
	if a.getPlan().Preparation.AwaitsWake {
		result.reason += ", and no client moves before one has woken"
	}
	if failed := a.selectWorkers((*planner.Worker).HasFailedToLoad); len(failed.names) > 0 {
		result.reason += fmt.Sprintf("; it has failed on %s, and %s reports %.300q", joinFirst(failed.names, ", "), failed.names[0], a.getWorkerError(failed.names[0]))
	}
	return result
}

// describePreparation returns nil unless plan prepares engines.
func describePreparation(plan *capacityPlan) *controlv1.PreparationProgress {
	if !plan.Preparation.IsRunning() {
		return nil
	}
	return &controlv1.PreparationProgress{PreparedShare: plan.Preparation.PreparedSlots / plan.Preparation.RequiredSlots, RoundCount: uint32(plan.Preparation.RoundCount)}
}
