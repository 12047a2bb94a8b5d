package worker

import (
	"cmp"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

const (
	// startingPeriod is how much of an engine's start a check may discard.
	startingPeriod = 10 * time.Second

	checkRestartReason = "the worker checks that a swap equals a fresh start"
	secondEngineReason = "it starts beside the loaded version"
)

// engineView is one instant of the worker's engines, from which it reports how it loads each version.
type engineView struct {
	desired   *controlv1.DesiredState
	history   *loadHistory
	residents map[core.Digest]residentState
	idle      []*idleEngine
	prepared  preparations
	// check is nil unless the worker must still do one.
	check *controlv1.SwapCheck
	// isSingleResident and hasRoomFor tell whether a version replaces another.
	isSingleResident bool
	hasRoomFor       func(core.Digest) bool
}

// forecastLoad returns nil for a version that is not inspected.
func (v engineView) forecastLoad(digest core.Digest) *controlv1.LoadForecast {
	target := v.prepared[digest]
	if target == nil {
		return nil
	}
	state, isResident := v.residents[digest]
	var forecast *controlv1.LoadForecast
	switch source, hasSource := v.findSource(digest); {
	case v.findCheck(digest) != nil:
		forecast = v.history.forecastStart(checkRestartReason)
	case hasSource:
		forecast = v.history.forecastLoad(v.desired, source, target.Inspection)
	case !isResident && !v.isSingleResident && v.hasRoomFor(digest):
		forecast = v.history.forecastStart(cmp.Or(target.NoSwapReason, secondEngineReason))
	default:
		forecast = v.history.forecastStart(cmp.Or(target.NoSwapReason, state.restartReason, "no engine is running"))
	}
	if forecast.GetSwaps() {
		forecast.HostMemoryProblem = target.lockProblem
		if v.history.needsConfirmation(v.desired, target.Inspection, digest) {
			forecast.UnconfirmedScope = v.history.getScope(target.Inspection)
			forecast.Duration = encodeDuration(forecast.GetDuration().AsDuration() + v.history.getStartDuration())
		}
	}
	return forecast
}

// findSource returns the running engine that the version of digest has or would take.
func (v engineView) findSource(digest core.Digest) (_ engine.Inspection, found bool) {
	if state, isResident := v.residents[digest]; isResident && !state.released {
		return state.inspection, state.hasEngine
	}
	if len(v.idle) > 0 {
		return v.idle[0].inspection, true
	}
	for other, state := range v.residents {
		isReplaced := v.isSingleResident || !v.hasRoomFor(digest) && other != controlapi.GetDigest(v.desired.GetCurrent())
		if isReplaced && state.hasEngine {
			return state.inspection, true
		}
	}
	return engine.Inspection{}, false
}

// forecastNextRelease returns how the worker loads a version with the profile of its newest engine, or nil.
func (v engineView) forecastNextRelease() *controlv1.LoadForecast {
	current := controlapi.GetDigest(v.desired.GetCurrent())
	source := v.residents[current]
	if !source.hasEngine {
		return nil
	}
	if !v.isSingleResident && v.hasRoomFor(core.Digest{}) {
		return v.history.forecastStart(cmp.Or(source.inspection.NoSwapReason, secondEngineReason))
	}
	forecast := v.history.forecastLoad(v.desired, source.inspection, source.inspection)
	if prepared := v.prepared[current]; forecast.GetSwaps() && prepared != nil && !prepared.canBeLocked {
		forecast.HostMemoryProblem = prepared.lockProblem
	}
	if forecast.GetSwaps() && !v.history.servesUnconfirmedSwaps {
		forecast.UnconfirmedScope = v.history.getScope(source.inspection)
	}
	return forecast
}

// describeEngine returns nil unless an engine that can swap loads or holds the version of digest.
func (v engineView) describeEngine(digest core.Digest) *controlv1.EngineReport {
	state, isResident := v.residents[digest]
	prepared := v.prepared[digest]
	if !isResident || state.failure != nil || prepared == nil || prepared.failure != nil || v.history.getNoSwapReason(prepared.Inspection) != "" {
		return nil
	}
	needsCheck := controlapi.NeedsSwapCheck(v.history.findVerdict(v.desired, prepared.Inspection), digest[:])
	sample := v.history.findConfirmationSample(digest)
	return &controlv1.EngineReport{
		Scope: v.history.getScope(prepared.Inspection), Swapped: state.isSwapped, Fingerprint: state.fingerprint, NeedsCheck: needsCheck,
		IsStarting:             needsCheck && !state.hasEngine && min(time.Since(state.createdAt), time.Since(prepared.inspectedAt)) < startingPeriod,
		IsConfirming:           state.isConfirming && (!state.loaded || sample != nil) && !sample.GetIsFirstError(),
		LostMismatch:           v.history.findLostMismatch(v.desired, prepared.Inspection),
		EarlierParameterDigest: state.earlierParameterDigest,
	}
}

// addToReport completes the versions of report.
func (v engineView) addToReport(report *controlv1.WorkerReport) {
	for _, version := range report.GetVersions() {
		version.RejectedLoad = v.history.getRejectedLoad(core.Digest(version.GetDigest()))
		if controlapi.HasCompleteCopy(version) {
			version.Engine = v.describeEngine(core.Digest(version.GetDigest()))
		}
		if controlapi.HasCompleteCopy(version) && !controlapi.IsReady(version) {
			version.LoadForecast = v.forecastLoad(core.Digest(version.GetDigest()))
		}
	}
	report.NextLoad, report.SwapSample = v.forecastNextRelease(), v.history.getSample()
}

// findCheck returns the check that the worker must do with the version of digest, or nil.
func (v engineView) findCheck(digest core.Digest) *controlv1.SwapCheck {
	prepared := v.prepared[digest]
	if string(v.check.GetDigest()) != string(digest[:]) || prepared == nil || prepared.failure != nil || prepared.NoSwapReason != "" {
		return nil
	}
	return v.check
}
