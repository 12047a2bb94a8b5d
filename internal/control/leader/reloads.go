package leader

import (
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/control/planner"
	"github.com/gulmora/gulmora/internal/core/clock"
)

// reportDelay is the typical time from a change of a worker's state until the leader has it.
const reportDelay = 400 * time.Millisecond

// reloadTracker times the drains and loads of one rollout, as this leader sees them.
type reloadTracker struct {
	// phases has the workers that are draining for the incoming version or loading it, by name.
	phases map[string]reloadPhase
	// excesses has the time by which each finished load exceeded its forecast, in ascending order.
	excesses  []time.Duration
	updatedAt clock.Instant
	// isInherited means that the rollout began under an earlier leader, which has timed its first loads.
	isInherited bool
	// observedWorkers has the names of the workers that have had a report.
	observedWorkers map[string]bool
}

type reloadPhase struct {
	isDraining bool
	// isUnconfirmed means that the load includes a wait for its confirmation, which says nothing about later swaps.
	isUnconfirmed bool
	// isPartial means that the phase began before startedAt, under an earlier leader.
	isPartial bool
	startedAt clock.Instant
	forecast  time.Duration
}

// updateWorkers sets each worker's PhaseDuration. It also corrects the workers' own forecasts
// by the median error so far, because a new version can take longer to load than they have measured.
func (t *reloadTracker) updateWorkers(fleet *measuredFleet, now clock.Instant) {
	phases := map[string]reloadPhase{}
	for index, name := range fleet.workerNames {
		worker := &fleet.Workers[index]
		phase, wasReloading := t.phases[name]
		if fleet.incomingReports[index].GetIsChecking() {
			// A release's checks delay no load after the commit.
			phase.startedAt = phase.startedAt.Add(now.Sub(t.updatedAt))
		}
		switch {
		case worker.IsLoading() && worker.States[planner.Incoming] == planner.StateVerified:
			isUnconfirmed := worker.UnconfirmedScope != "" && (!worker.IsConfirmationImminent || fleet.incomingReports[index].GetLoadId() != 0)
			if !wasReloading || phase.isDraining != worker.IsDraining() || phase.isUnconfirmed != isUnconfirmed {
				phase = reloadPhase{worker.IsDraining(), isUnconfirmed, t.isInherited && !t.observedWorkers[name], now, worker.LoadDuration}
			}
			phases[name], worker.PhaseDuration = phase, now.Sub(phase.startedAt)+reportDelay
		case wasReloading && !phase.isDraining && !phase.isUnconfirmed && !phase.isPartial && worker.States[planner.Incoming] == planner.StateReady:
			excess := now.Sub(phase.startedAt) - phase.forecast
			position, _ := slices.BinarySearch(t.excesses, excess)
			t.excesses = slices.Insert(t.excesses, position, excess)
		}
		t.observedWorkers[name] = true
	}
	t.phases, t.updatedAt = phases, now
	excesses := t.excesses
	if len(excesses) == 0 && t.isInherited {
		excesses = fleet.listReportedExcesses()
	}
	if len(excesses) > 0 {
		for index := range fleet.Workers {
			if worker := &fleet.Workers[index]; !worker.HasSleeper[planner.Incoming] { // A wake does not depend on how long the version takes to load.
				worker.LoadDuration += max(excesses[len(excesses)/2], 0)
			}
		}
	}
}
