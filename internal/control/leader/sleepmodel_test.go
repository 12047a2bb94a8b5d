package leader_test

import (
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// modelSleepers is the sleeping engines of a modelWorker. The zero value is a worker whose engines stop instead.
type modelSleepers struct {
	sleepTime, wakeTime time.Duration
	// versions are asleep, falling asleep or waking.
	versions []string
	// asleepAt is when the latest sleep ends.
	asleepAt clock.Instant
	// failsNextWake stops that engine, and disables sleep on the worker.
	failsNextWake bool
	// unwakeableVersion fails in the same way at each wake.
	unwakeableVersion string
	// startCount and abortCount count the engine processes, and those that were stopped during their start.
	startCount, abortCount int
}

func (s *modelSleepers) isAsleep(version string) bool { return slices.Contains(s.versions, version) }

func (s *modelSleepers) stopEngine(version string) {
	s.versions = slices.DeleteFunc(s.versions, func(other string) bool { return other == version })
}

// unloadInstance records that instance has left the worker.
func (s *modelSleepers) unloadInstance(instance *modelInstance, now clock.Instant) {
	switch {
	case instance.isLoaded && s.sleepTime > 0:
		s.versions, s.asleepAt = append(s.versions, instance.version), now.Add(s.sleepTime)
	case !instance.isLoaded && !instance.fails && !s.isAsleep(instance.version):
		s.abortCount++
	}
}

// beginLoad returns when an engine of version is ready, if a start takes startTime.
func (s *modelSleepers) beginLoad(version string, startTime time.Duration, now clock.Instant) clock.Instant {
	now = max(now, s.asleepAt)
	if s.isAsleep(version) {
		if now = now.Add(s.wakeTime); !s.failsNextWake && version != s.unwakeableVersion {
			return now
		}
		s.stopEngine(version)
		s.failsNextWake, s.sleepTime = false, 0
	}
	s.startCount++
	return now.Add(startTime)
}

// reconcileSleepers stops the sleepers that desired does not name, and forgets those that have woken.
func (w *modelWorker) reconcileSleepers(desired *controlv1.DesiredState) {
	named := []string{desired.GetCurrent().GetName(), desired.GetTarget().GetName(), desired.GetPrevious().GetName()}
	w.sleepers.versions = slices.DeleteFunc(w.sleepers.versions, func(version string) bool {
		instance := w.findInstance(version)
		return !slices.Contains(named, version) || instance != nil && instance.isLoaded
	})
}

// forecastLoad returns how the worker loads version.
func (w *modelWorker) forecastLoad(version string) *controlv1.LoadForecast {
	sleepers, duration := &w.sleepers, w.getLoadTime()
	if sleepers.isAsleep(version) {
		duration = sleepers.wakeTime
	}
	forecast := &controlv1.LoadForecast{Wakes: sleepers.isAsleep(version), KeepsSleeper: sleepers.sleepTime > 0, StartDuration: durationpb.New(w.getLoadTime())}
	if forecast.GetKeepsSleeper() {
		forecast.SwitchDuration = durationpb.New(sleepers.sleepTime + sleepers.wakeTime)
		if forecast.GetWakes() {
			duration += sleepers.sleepTime
		}
	}
	forecast.Duration = durationpb.New(duration)
	return forecast
}
