package leader

import (
	"cmp"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/control/planner"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// unknownLoadDuration applies to a worker that has measured no load.
const unknownLoadDuration = 3 * time.Minute

// loadForecast has the load durations that one worker reports. 0 means unknown.
type loadForecast struct {
	// incoming is unknown until the worker has inspected the version's files, which can be after its site passes the gate.
	incoming time.Duration
	// sameProfile applies to a version with the profile of the loaded one.
	sameProfile time.Duration
	// otherVersion is the forecast for another version.
	otherVersion time.Duration
	// swap is the forecast for the incoming version or, without one, for the next release. It is nil unless that is a swap.
	swap *controlv1.LoadForecast
	// next is the report's forecast for the incoming version or, if the worker has that loaded, for another one. It may be nil.
	next *controlv1.LoadForecast
	// nextRelease is WorkerReport.next_load, and outgoing the forecast for the outgoing version. Both may be nil.
	nextRelease, outgoing *controlv1.LoadForecast
	// hasVoted means that the worker has both swapped to the incoming version and started it, so a further load of it confirms nothing.
	hasVoted bool
}

func newLoadForecast(report *controlv1.WorkerReport, versions [planner.RoleCount]*controlv1.WorkerVersion) loadForecast {
	var forecast time.Duration
	for _, version := range versions {
		forecast = cmp.Or(forecast, version.GetLoadForecast().GetDuration().AsDuration())
	}
	next := cmp.Or(versions[planner.Incoming].GetLoadForecast(), versions[planner.Outgoing].GetLoadForecast())
	swap := cmp.Or(versions[planner.Incoming].GetLoadForecast(), report.GetNextLoad())
	if !swap.GetSwaps() {
		swap = nil
	}
	hasLoad := func(kind controlv1.LoadKind) bool {
		return controlapi.FindLoad(report, versions[planner.Incoming].GetDigest(), kind) != nil
	}
	return loadForecast{
		hasVoted:     hasLoad(controlv1.LoadKind_LOAD_KIND_SWAP) && hasLoad(controlv1.LoadKind_LOAD_KIND_START),
		incoming:     versions[planner.Incoming].GetLoadForecast().GetDuration().AsDuration(),
		sameProfile:  report.GetNextLoad().GetDuration().AsDuration(),
		otherVersion: forecast,
		swap:         swap,
		outgoing:     versions[planner.Outgoing].GetLoadForecast(),
		nextRelease:  report.GetNextLoad(),
		next:         cmp.Or(next, report.GetNextLoad()),
	}
}

// listReportedExcesses returns, in ascending order, the time by which the forecast of each worker that is ready for the incoming version
// exceeds the median of the others that also swap, or also restart. A forecast is the duration of the worker's latest load.
func (f *measuredFleet) listReportedExcesses() (excesses []time.Duration) {
	for _, swaps := range []bool{false, true} {
		var loadedDurations, otherDurations []time.Duration
		for index, forecast := range f.loadForecasts {
			switch duration := forecast.next.GetDuration().AsDuration(); {
			case duration == 0 || forecast.next.GetSwaps() != swaps || forecast.next.GetWakes():
			case f.Workers[index].States[planner.Incoming] == planner.StateReady:
				loadedDurations = append(loadedDurations, duration)
			default:
				otherDurations = append(otherDurations, duration)
			}
		}
		if slices.Sort(otherDurations); len(otherDurations) > 0 {
			for _, duration := range loadedDurations {
				excesses = append(excesses, duration-otherDurations[len(otherDurations)/2])
			}
		}
	}
	slices.Sort(excesses)
	return excesses
}

// setLoadDurations sets each worker's LoadDuration from the forecast with its index. For a worker that has not
// inspected the incoming version, the others show whether the version needs a restart, and sameProfile whether the worker does.
func setLoadDurations(workers []planner.Worker, forecasts []loadForecast) {
	var knownDurations []time.Duration
	for _, forecast := range forecasts {
		if forecast.incoming != 0 {
			knownDurations = append(knownDurations, forecast.incoming)
		}
	}
	slices.Sort(knownDurations)
	for index, forecast := range forecasts {
		var estimate time.Duration
		if workers[index].States[planner.Incoming] != planner.StateReady && forecast.sameProfile != 0 && len(knownDurations) > 0 {
			estimate = max(forecast.sameProfile, knownDurations[len(knownDurations)/2])
		}
		workers[index].LoadDuration = cmp.Or(forecast.incoming, estimate, forecast.otherVersion, unknownLoadDuration)
	}
}
