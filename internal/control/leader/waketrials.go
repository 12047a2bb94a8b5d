package leader

import (
	"cmp"

	"github.com/gulmora/gulmora/internal/control/planner"
)

// maxWakeFailureCount failed wakes are taken for a property of the version, if none has succeeded or they are half of all wakes.
const maxWakeFailureCount = 3

// wakeTracker records whether engines of the incoming version wake, as this leader has seen. Its successor repeats the trial.
type wakeTracker struct {
	// sleepers has the names of the workers whose latest report had such an engine asleep.
	sleepers                   map[string]bool
	successCount, failureCount int
}

// updateFleet sets Fleet.HasWokenIncoming. If the version's engines do not wake, it lets the planner expect a start on every worker.
func (t *wakeTracker) updateFleet(fleet *measuredFleet) {
	sleepers, wakingCount := map[string]bool{}, 0
	for index, name := range fleet.workerNames {
		switch worker := &fleet.Workers[index]; {
		case worker.HasSleeper[planner.Incoming]:
			if sleepers[name] = true; worker.Assignment == planner.Incoming {
				wakingCount++
			}
		case !t.sleepers[name] || worker.Assignment != planner.Incoming:
		case !worker.CanSleep:
			t.failureCount++
		case convertVersionState(fleet.incomingReports[index]) == planner.StateReady:
			t.successCount++
		}
	}
	t.sleepers, fleet.HasWokenIncoming = sleepers, t.successCount > 0
	// A wake can fail sooner than it succeeds, so those in progress count as successes.
	if t.failureCount < maxWakeFailureCount || t.successCount > 0 && t.failureCount < t.successCount+wakingCount {
		return
	}
	for index := range fleet.Workers {
		worker := &fleet.Workers[index]
		if worker.CanSleep = false; worker.HasSleeper[planner.Incoming] {
			worker.HasSleeper[planner.Incoming], worker.NeedsStart = false, true
			fleet.loadForecasts[index].incoming = cmp.Or(fleet.incomingReports[index].GetLoadForecast().GetStartDuration().AsDuration(), unknownLoadDuration)
		}
	}
}
