package worker

import (
	"slices"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/node/eventlog"
)

// recordEvents records the state of each version of desired in report.
// It returns their names, and ends the states of the other versions in earlierNames.
func recordEvents(log *eventlog.Log, desired *controlv1.DesiredState, report *controlv1.WorkerReport, earlierNames []string) (names []string) {
	for _, named := range []*controlv1.Version{desired.GetCurrent(), desired.GetPrevious(), desired.GetTarget()} {
		if version := controlapi.FindWorkerVersion(report, named.GetDigest()); version != nil {
			event := eventlog.Event{Subject: named.GetName(), State: getEventState(version)}
			if event.State == eventlog.StateFailed {
				event.Reason = version.GetError()
			}
			log.Record(event)
			names = append(names, named.GetName())
		}
	}
	for _, name := range earlierNames {
		if !slices.Contains(names, name) {
			log.Record(eventlog.Event{Subject: name, State: eventlog.StateIdle})
		}
	}
	return names
}

func getEventState(version *controlv1.WorkerVersion) eventlog.State {
	switch state := version.GetState(); {
	case state == controlv1.VersionState_VERSION_STATE_FAILED:
		return eventlog.StateFailed
	case state == controlv1.VersionState_VERSION_STATE_FETCHING:
		return eventlog.StateFetching
	case state == controlv1.VersionState_VERSION_STATE_READY:
		return eventlog.StateReady
	case state == controlv1.VersionState_VERSION_STATE_LOADING && version.GetLoadId() != 0:
		return eventlog.StateConfirming
	case state == controlv1.VersionState_VERSION_STATE_LOADING:
		return eventlog.StateLoading
	case version.GetError() == errAwaitingDrain.Error():
		return eventlog.StateDraining
	case version.GetIsAsleep():
		return eventlog.StateAsleep
	default:
		return eventlog.StateVerified
	}
}
