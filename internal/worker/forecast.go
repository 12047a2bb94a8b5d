package worker

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/lifecycle"
)

const (
	secondEngineReason  = "it starts beside the loaded version"
	fixedDefaultsReason = "the engine cannot swap its chat template or generation defaults"
)

// forecastLoad returns how the worker loads the version with digest, or nil if that is not inspected.
func (v engineView) forecastLoad(digest core.Digest) *controlv1.LoadForecast {
	target := v.prepared[digest]
	if target == nil {
		return nil
	}
	return v.addSleepForecast(v.forecastMethod(digest, target), target.Inspection, digest, findVersionSize(v.desired, digest))
}

// forecastMethod omits the sleep of the engine that the version replaces.
func (v engineView) forecastMethod(digest core.Digest, target *preparation) *controlv1.LoadForecast {
	source, hasSource := v.findSource(digest)
	switch cause := v.machine.GetAttempt(digest).RestartCause; {
	case v.wakes(digest):
		_, wakeDuration := v.history.getSleepDurations()
		return &controlv1.LoadForecast{Wakes: true, Duration: encodeDuration(wakeDuration)}
	case cause != nil:
		return v.forecastStart(controlapi.EncodeError(cause))
	case hasSource:
		forecast := v.forecastSwap(source, target.Inspection, digest[:])
		if forecast.GetSwaps() {
			forecast.HostMemoryProblem = target.lockProblem
		}
		return forecast
	case !v.machine.FindBoundEngine(digest).IsBound() && v.fitsBesideOthers(findVersionSize(v.desired, digest)):
		return v.forecastStart(cmp.Or(target.NoSwapReason, secondEngineReason))
	default:
		return v.forecastStart(cmp.Or(target.NoSwapReason, "no engine is awake"))
	}
}

func (v engineView) fitsBesideOthers(sizeBytes int64) bool {
	return !v.plan.singleResident && v.machine.HasRoomFor(sizeBytes)
}

// findSource returns the running engine that the version with digest has or would take.
func (v engineView) findSource(digest core.Digest) (_ lifecycle.Engine, found bool) {
	if bound := v.machine.FindBoundEngine(digest); bound.IsBound() {
		return bound, bound.State != lifecycle.StateStarting
	}
	engines, current := v.machine.ListEngines(), controlapi.GetDigest(v.desired.GetCurrent())
	index := slices.IndexFunc(engines, func(other lifecycle.Engine) bool {
		isReplaced := v.plan.singleResident || !v.fitsBesideOthers(findVersionSize(v.desired, digest)) && other.Version != current
		return other.State == lifecycle.StateIdle || isReplaced && other.IsBound() && other.State != lifecycle.StateStarting
	})
	if index < 0 {
		return lifecycle.Engine{}, false
	}
	return engines[index], true
}

// forecastNextRelease returns how the worker loads a version with the profile of its newest engine, or nil.
func (v engineView) forecastNextRelease() *controlv1.LoadForecast {
	current := controlapi.GetDigest(v.desired.GetCurrent())
	source := v.machine.FindBoundEngine(current)
	if !source.IsBound() || source.State == lifecycle.StateStarting {
		return nil
	}
	inspection := v.driver.handles[source.ID].inspection
	if v.fitsBesideOthers(0) {
		return v.addSleepForecast(v.forecastStart(cmp.Or(inspection.NoSwapReason, secondEngineReason)), inspection, core.Digest{}, source.SizeBytes)
	}
	forecast := v.forecastSwap(source, inspection, nil)
	if prepared := v.prepared[current]; forecast.GetSwaps() && prepared != nil && !prepared.canBeLocked {
		forecast.HostMemoryProblem = prepared.lockProblem
	}
	return v.addSleepForecast(forecast, inspection, core.Digest{}, source.SizeBytes)
}

// forecastSwap returns how source changes to the version with target and digest, which is nil for a future one.
func (v engineView) forecastSwap(source lifecycle.Engine, target engine.Inspection, digest []byte) *controlv1.LoadForecast {
	reason := cmp.Or(v.history.getNoSwapReason(target), v.driver.handles[source.ID].inspection.Profile.DescribeDifference(target.Profile))
	if source.Scope == nil {
		reason = cmp.Or(reason, "the engine has no fingerprint")
	} else if profile := core.Digest(source.Scope.GetProfile()); profile != target.Profile.Digest() && profile != target.Profile.FullDigest() {
		reason = cmp.Or(reason, fixedDefaultsReason)
	}
	if reason = cmp.Or(reason, controlapi.GetSwapRefusal(v.desired, source.Scope, digest)); reason != "" {
		return v.forecastStart(reason)
	}
	duration := cmp.Or(v.history.getRecord(target).swapDuration, controlapi.FindScopeRecord(v.desired, source.Scope).GetSwapDuration().AsDuration())
	return &controlv1.LoadForecast{Swaps: true, Scope: source.Scope, Duration: encodeDuration(duration)}
}

func (v engineView) forecastStart(reason string) *controlv1.LoadForecast {
	return &controlv1.LoadForecast{RestartReason: reason, Duration: encodeDuration(v.history.getStartDuration())}
}

// encodeDuration returns nil for 0, which is unknown.
func encodeDuration(duration time.Duration) *durationpb.Duration {
	if duration == 0 {
		return nil
	}
	return durationpb.New(duration.Round(time.Millisecond))
}
