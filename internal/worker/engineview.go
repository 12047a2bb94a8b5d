package worker

import (
	"cmp"
	"slices"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/worker/lifecycle"
)

// engineView is one pass of the reconciler, from which the worker reports its engines.
type engineView struct {
	// desired includes lostBans.
	desired         *controlv1.DesiredState
	lostBans        []*controlv1.SwapBan
	isReference     bool
	plan            plan
	prepared        preparations
	machine         *lifecycle.Machine
	driver          *engineDriver
	history         *loadHistory
	hostMemoryLimit units.Bytes
	// checkedDigests has the versions whose checks are running.
	checkedDigests []core.Digest
	// earlierAttempts have ended, and are reported until the next one begins.
	earlierAttempts map[core.Digest]lifecycle.Attempt
}

// describeVersion completes the report of a version whose files are complete, and returns what blocks it.
func (v engineView) describeVersion(version *controlv1.WorkerVersion) (problem error) {
	digest := core.Digest(version.GetDigest())
	bound, earlier := v.machine.FindBoundEngine(digest), v.earlierAttempts[digest]
	version.State, problem = v.getState(digest, bound, cmp.Or(v.machine.GetAttempt(digest).Failure, earlier.Failure))
	version.Draining, version.IsChecking = bound.AcceptsStreams() && !controlapi.IsReady(version), slices.Contains(v.checkedDigests, digest)
	version.LoadId, version.AwaitsRetry = bound.Load.GetId(), earlier.Failure != nil && !earlier.IsWrongAnswer
	version.IsAsleep = v.machine.FindSleeper(digest).State == lifecycle.StateAsleep
	if controlapi.HasCompleteCopy(version) && !controlapi.IsReady(version) && !v.isReference {
		version.LoadForecast = v.forecastLoad(digest)
	}
	return problem
}

func (v engineView) getState(digest core.Digest, bound lifecycle.Engine, failure error) (_ controlv1.VersionState, problem error) {
	isDraining := func(engine lifecycle.Engine) bool { return engine.State == lifecycle.StateDraining }
	switch prepared := v.prepared[digest]; {
	case failure != nil:
		return controlv1.VersionState_VERSION_STATE_FAILED, failure
	case prepared == nil && !bound.IsBound():
		return controlv1.VersionState_VERSION_STATE_FETCHING, nil
	case prepared != nil && prepared.failure != nil && !bound.IsLoaded():
		return controlv1.VersionState_VERSION_STATE_FAILED, prepared.failure
	case !slices.Contains(v.plan.resident, digest) || isDraining(bound):
		return controlv1.VersionState_VERSION_STATE_VERIFIED, nil
	case !bound.IsBound() && slices.ContainsFunc(v.machine.ListEngines(), isDraining):
		return controlv1.VersionState_VERSION_STATE_VERIFIED, errAwaitingDrain
	case bound.State == lifecycle.StateServing:
		return controlv1.VersionState_VERSION_STATE_READY, nil
	default:
		return controlv1.VersionState_VERSION_STATE_LOADING, nil
	}
}

// addToReport sets the fields of report that concern no single version.
func (v engineView) addToReport(report *controlv1.WorkerReport) {
	report.NextLoad, report.LostBans = v.forecastNextRelease(), v.lostBans
	for _, load := range v.machine.ListLoads() {
		report.Loads = append(report.Loads, controlapi.EncodeLoadReport(v.desired, load))
	}
	if v.isReference {
		report.Reference = v.describeReference()
	}
}

func (v engineView) describeReference() *controlv1.ReferenceReport {
	report := &controlv1.ReferenceReport{Error: controlapi.EncodeError(v.machine.GetReferenceFailure())}
	if template := v.prepared[controlapi.GetDigest(v.desired.GetCurrent())]; template != nil {
		report.Error = cmp.Or(report.Error, controlapi.EncodeError(template.failure), v.history.getNoSwapReason(template.Inspection))
	}
	for _, engine := range v.machine.ListEngines() {
		if engine.IsReference() {
			report.Scope = engine.Scope
		}
	}
	return report
}
