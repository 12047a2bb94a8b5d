package leader

import (
	"cmp"

	"github.com/gulmora/gulmora/internal/control/planner"
)

// maxWakeFailureCount failed wakes without a success are taken for a property of the version.
const maxWakeFailureCount = 3

// wakeTracker records whether engines of the incoming version wake, as this leader has seen. Its successor repeats the trial.
type wakeTracker struct {
	// sleepers has the names of the workers whose latest report had such an engine asleep.
	sleepers     map[string]bool
	hasSuccess   bool
	failureCount int
}

// updateFleet sets Fleet.HasWokenIncoming. If the version's engines do not wake, it lets the planner expect a start on every worker.
func (t *wakeTracker) updateFleet(fleet *measuredFleet) {
	sleepers := map[string]bool{}
	for index, name := range fleet.workerNames {
		switch worker := &fleet.Workers[index]; {
		case worker.HasSleeper[planner.Incoming]:
			sleepers[name] = true
		case !t.sleepers[name] || worker.Assignment != planner.Incoming:
		case !worker.CanSleep:
			t.failureCount++
		case convertVersionState(fleet.incomingReports[index]) == planner.StateReady:
			t.hasSuccess = true
		}
	}
	t.sleepers, fleet.HasWokenIncoming = sleepers, t.hasSuccess
	if t.hasSuccess || t.failureCount < maxWakeFailureCount {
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
