package worker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/lifecycle"
)

// wakes reports whether the version with digest needs only a wake, or the rest of one.
func (v engineView) wakes(digest core.Digest) bool {
	return v.machine.FindSleeper(digest).IsSleeper() || v.machine.FindBoundEngine(digest).State == lifecycle.StateWaking
}

// addSleepForecast completes forecast for the version with digest, which is zero for a future one of sizeBytes.
func (v engineView) addSleepForecast(forecast *controlv1.LoadForecast, target engine.Inspection, digest core.Digest, sizeBytes int64) *controlv1.LoadForecast {
	forecast.StartDuration = encodeDuration(v.history.getStartDuration())
	engines, failure := v.machine.ListEngines(), v.machine.GetSleepFailure()
	if !v.plan.singleResident || failure == nil && !slices.ContainsFunc(engines, v.isConfiguredToSleep) {
		return forecast
	}
	forecast.SleepProblem = cmp.Or(controlapi.EncodeError(failure), v.history.getNoSleepReason(target))
	sleepDuration, wakeDuration := v.history.getSleepDurations()
	var precedingSleep time.Duration
	for _, other := range engines {
		if other.Version == digest || slices.Contains([]lifecycle.State{lifecycle.StateStarting, lifecycle.StateStopping}, other.State) {
			continue
		}
		if other.State != lifecycle.StateAsleep {
			precedingSleep = sleepDuration
		}
		forecast.SleepProblem = cmp.Or(forecast.SleepProblem, v.describeSleeperProblem(other, sizeBytes))
	}
	if forecast.KeepsSleeper = forecast.GetSleepProblem() == ""; forecast.GetKeepsSleeper() {
		forecast.SwitchDuration = encodeDuration(sleepDuration + wakeDuration)
		if !forecast.GetSwaps() && forecast.GetDuration() != nil {
			forecast.Duration = encodeDuration(forecast.GetDuration().AsDuration() + precedingSleep)
		}
	}
	return forecast
}

func (v engineView) isConfiguredToSleep(candidate lifecycle.Engine) bool {
	return candidate.CanSleep || candidate.IsLoaded() && v.history.getRecord(v.driver.handles[candidate.ID].inspection).noSleepReason != ""
}

// describeSleeperProblem returns why replaced cannot sleep in turn with an engine of sizeBytes, or "".
func (v engineView) describeSleeperProblem(replaced lifecycle.Engine, sizeBytes int64) string {
	if !replaced.CanSleep {
		return cmp.Or(v.history.getNoSleepReason(v.driver.handles[replaced.ID].inspection), "the running engine has no fingerprint")
	}
	if totalBytes := units.Bytes(replaced.SizeBytes + sizeBytes); totalBytes > v.hostMemoryLimit {
		return fmt.Sprintf("the weights of two sleeping engines need %v, above host_memory_limit %v", totalBytes, v.hostMemoryLimit)
	}
	return ""
}
