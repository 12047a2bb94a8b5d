package worker

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
	"github.com/gulmora/gulmora/internal/worker/engine/fake"
	"github.com/gulmora/gulmora/internal/worker/lifecycle"
)

const (
	sleepDelay  = 3 * time.Second
	wakeDelay   = 5 * time.Second
	switchDelay = sleepDelay + wakeDelay
	// firstStartDelay is the time from an assignment until a version without an engine is ready.
	firstStartDelay = lifecycle.DrainGracePeriod + sleepDelay + loadDelay
)

func enableSleep(config *Config) {
	config.Engine.Fake.LoadDelay, config.Engine.Fake.SleepDelay, config.Engine.Fake.WakeDelay = loadDelay, new(sleepDelay), new(wakeDelay)
}

func (f *fixture) pushDefectiveVersion(name string, defect fake.Defect) *controlv1.Version {
	return f.pushFiles(name, enginetest.Files{"weights": bytes.Repeat([]byte(name), versionSize/len(name)), fake.DefectFileName: []byte(defect)})
}

// prepareSleeper has the worker start target, and return to current.
func (f *fixture) prepareSleeper(current, target *controlv1.Version) {
	f.test.Helper()
	require.True(f.test, f.stageVersion(target).GetKeepsSleeper())
	f.requireLoadTime(target, firstStartDelay)
	f.requireLoadTime(current, switchDelay)
}

func (f *fixture) getForecast(version *controlv1.Version) *controlv1.LoadForecast {
	return f.getVersionReport(version).GetLoadForecast()
}

func (f *fixture) requireActivationTime(version *controlv1.Version, expected time.Duration) {
	f.test.Helper()
	startTime := time.Now()
	f.activateVersion(version)
	f.requireReadyAfter(version, startTime, expected)
}

func TestCutoverAndRollbackOfAPreparedVersionTakeOneSleepAndOneWake(t *testing.T) {
	runWithFixture(t, enableSleep, func(t *testing.T, f *fixture) {
		v1, v2 := f.activateVersion(f.pushVersion("v1")), f.pushVersion("v2")
		require.True(t, f.status.Load().GetReport().GetNextLoad().GetKeepsSleeper())
		expectedText := f.runRequest(v1, 4).text
		f.prepareSleeper(v1, v2)
		require.True(t, f.getVersionReport(v2).GetIsAsleep())
		require.True(t, f.getForecast(v2).GetWakes())
		require.InDelta(t, switchDelay, f.getForecast(v2).GetDuration().AsDuration(), float64(maxLoadOverhead))
		require.InDelta(t, switchDelay, f.getForecast(v2).GetSwitchDuration().AsDuration(), float64(maxLoadOverhead))
		require.Zero(t, f.runRequest(v2, 4).tokenCount.Load(), "a sleeper has answered")

		f.requireActivationTime(v2, switchDelay)
		require.NotEqual(t, expectedText, f.runRequest(v2, 4).text)
		time.Sleep(10 * time.Minute)
		require.True(t, f.getVersionReport(v1).GetIsAsleep())
		f.requireActivationTime(v1, switchDelay)
		require.Equal(t, expectedText, f.runRequest(v1, 4).text)
	})
}

func TestEngineSleepsOnlyAfterItsLastStream(t *testing.T) {
	runWithFixture(t, enableSleep, func(t *testing.T, f *fixture) {
		v1, v2 := f.activateVersion(f.pushVersion("v1")), f.pushVersion("v2")
		f.prepareSleeper(v1, v2)
		open := f.startEndlessStream(v1)
		f.setTarget(v2, workerName)
		time.Sleep(2 * switchDelay)
		f.waitForTokens(open, 10)
		require.True(t, f.getVersionReport(v2).GetIsAsleep())
		f.client.Cancel(open.streamID)
		f.requireReadyAfter(v2, time.Now(), switchDelay)
	})
}

func TestEndOfAnAssignmentAbortsTheStartAndWakesTheOldEngine(t *testing.T) {
	runWithFixture(t, enableSleep, func(t *testing.T, f *fixture) {
		v1, v2 := f.activateVersion(f.pushVersion("v1")), f.pushVersion("v2")
		f.stageVersion(v2)
		f.setTarget(v2, workerName)
		time.Sleep(sleepDelay + loadDelay/2)
		require.True(t, f.getForecast(v1).GetWakes())
		require.Equal(t, sleepDelay, f.getForecast(v1).GetDuration().AsDuration(), "the sleep estimates the first wake")
		f.requireLoadTime(v1, wakeDelay)
		require.False(t, f.getForecast(v2).GetWakes())
	})
}

func TestFailedStartOfTheTargetCostsTheOldEngineOneWake(t *testing.T) {
	runWithFixture(t, enableSleep, func(t *testing.T, f *fixture) {
		v1, v2 := f.activateVersion(f.pushVersion("v1")), f.pushDefectiveVersion("v2", fake.DefectStartFailure)
		f.setTarget(v2, workerName)
		require.Contains(t, f.waitForState(v2, stateFailed).GetError(), "start_failure")
		time.Sleep(2 * loadDelay)
		f.requireLoadTime(v1, wakeDelay)
	})
}

func TestFailedStartOfTheCommittedVersionStopsTheSleeper(t *testing.T) {
	runWithFixture(t, enableSleep, func(t *testing.T, f *fixture) {
		v1, v2 := f.activateVersion(f.pushVersion("v1")), f.pushDefectiveVersion("v2", fake.DefectStartFailure)
		f.desired.Previous, f.desired.Current, f.desired.Epoch = v1, v2, 2
		f.sendDesiredState()
		f.waitUntil(func() bool { return f.getVersionReport(v1).GetIsAsleep() })
		f.waitForState(v2, stateFailed)
		require.False(t, f.getVersionReport(v1).GetIsAsleep())
	})
}

func TestDoubtfulSleepOrWakeRestartsTheEngineAndEndsTheWorkersSleeps(t *testing.T) {
	slowtest.SkipIfShort(t)
	for defect, expected := range map[fake.Defect]struct {
		problem   string
		readyTime time.Duration
	}{
		fake.DefectSleepFreesNothing: {"sleep: the engine still uses 77.3 GB", lifecycle.DrainGracePeriod + loadDelay},
		fake.DefectWakeOutOfMemory:   {"wake: out of device memory", switchDelay + loadDelay},
		fake.DefectCorruptWake:       {"wake: the engine differs from its state before the sleep in its logprobs", switchDelay + loadDelay},
	} {
		t.Run(string(defect), func(t *testing.T) {
			runWithFixture(t, enableSleep, func(t *testing.T, f *fixture) {
				v1, v2 := f.activateVersion(f.pushVersion("v1")), f.pushDefectiveVersion("v2", defect)
				f.prepareSleeper(v1, v2)
				f.requireLoadTime(v2, expected.readyTime)
				forecast := f.status.Load().GetReport().GetVersions()[0].GetLoadForecast()
				require.False(t, forecast.GetKeepsSleeper())
				require.Contains(t, forecast.GetSleepProblem(), expected.problem)
				// A sleeper from before the failure still wakes, but the engine that it replaces stops.
				if forecast.GetWakes() {
					f.requireLoadTime(v1, wakeDelay)
				} else {
					f.requireLoadTime(v1, lifecycle.DrainGracePeriod+loadDelay)
				}
				require.Equal(t, defect != fake.DefectSleepFreesNothing, forecast.GetWakes())
				require.False(t, f.getForecast(v2).GetWakes())
			})
		})
	}
}

func limitSleepersTo(versionCount int) func(*Config) {
	return func(config *Config) {
		enableSleep(config)
		config.HostMemoryLimit = new(units.Bytes(versionCount * versionSize))
	}
}

func TestSleepersThatExceedHostMemoryAreReportedAndStopped(t *testing.T) {
	runWithFixture(t, limitSleepersTo(1), func(t *testing.T, f *fixture) {
		v1, v2 := f.activateVersion(f.pushVersion("v1")), f.pushVersion("v2")
		for _, forecast := range []*controlv1.LoadForecast{f.status.Load().GetReport().GetNextLoad(), f.stageVersion(v2)} {
			require.False(t, forecast.GetKeepsSleeper())
			require.Contains(t, forecast.GetSleepProblem(), "above host_memory_limit 100")
		}
		f.requireLoadTime(v2, lifecycle.DrainGracePeriod+loadDelay)
		require.False(t, f.getVersionReport(v1).GetIsAsleep())
	})
}

func TestOldEngineStaysUntilTheNextRolloutNeedsItsMemory(t *testing.T) {
	for versionCount, isKeptWhileStaging := range map[int]bool{2: false, 3: true} {
		t.Run(fmt.Sprint("version_count=", versionCount), func(t *testing.T) {
			runWithFixture(t, limitSleepersTo(versionCount), func(t *testing.T, f *fixture) {
				v1, v2, v3 := f.activateVersion(f.pushVersion("v1")), f.activateVersion(f.pushVersion("v2")), f.pushVersion("v3")
				require.True(t, f.getVersionReport(v1).GetIsAsleep())
				require.True(t, f.stageVersion(v3).GetKeepsSleeper())
				require.Equal(t, isKeptWhileStaging, f.getVersionReport(v1).GetIsAsleep())
				f.requireLoadTime(v3, firstStartDelay)
				require.False(t, f.getVersionReport(v1).GetIsAsleep())
				require.True(t, f.getVersionReport(v2).GetIsAsleep())
			})
		})
	}
}

func TestAbortStopsTheTargetsSleeper(t *testing.T) {
	runWithFixture(t, enableSleep, func(t *testing.T, f *fixture) {
		v1, v2 := f.activateVersion(f.pushVersion("v1")), f.pushVersion("v2")
		f.prepareSleeper(v1, v2)
		f.setTarget(nil)
		f.waitUntil(func() bool { return f.getVersionReport(v2) == nil })
		require.False(t, f.stageVersion(v2).GetWakes())
	})
}

func TestEngineThatCanSwapSleepsOnlyForAnotherProfile(t *testing.T) {
	runWithFixture(t, func(config *Config) { enableSwaps(config); enableSleep(config) }, func(t *testing.T, f *fixture) {
		f.startSwappableVersion()
		v2 := f.pushConfirmedVersion("v2")
		require.True(t, f.stageVersion(v2).GetSwaps())
		f.requireActivationTime(v2, swapDelay)
		v3 := f.pushFiles("v3", enginetest.Files{"weights": make([]byte, versionSize), "tokenizer.json": []byte("{}")})
		require.Equal(t, "tokenizer.json differs", f.stageVersion(v3).GetRestartReason())
		f.activateVersion(v3)
		f.requireActivationTime(v2, switchDelay)
		require.True(t, f.isSwapped(v2))
	})
}

func TestHungWakeIsReplacedByAStart(t *testing.T) {
	runWithFixture(t, func(config *Config) { enableSleep(config); config.Engine.Fake.WakeDelay = new(time.Hour) }, func(t *testing.T, f *fixture) {
		v1 := f.activateVersion(f.pushVersion("v1"))
		f.activateVersion(f.pushVersion("v2"))
		f.requireActivationTime(v1, sleepDelay+minCopyTimeout+loadDelay)
		require.Contains(t, f.status.Load().GetReport().GetNextLoad().GetSleepProblem(), "wake: context deadline exceeded")
	})
}

// The last round's engines, and those that start after the cutover, first sleep in a rollback.
func TestHungFirstSleepOfTheNewEngineDelaysARollbackByTheCopyTimeout(t *testing.T) {
	runWithFixture(t, enableSleep, func(_ *testing.T, f *fixture) {
		v1 := f.activateVersion(f.pushVersion("v1"))
		f.activateVersion(f.pushVersion("v2"))
		*f.config.Engine.Fake.SleepDelay = time.Hour
		f.requireActivationTime(v1, minCopyTimeout+wakeDelay)
	})
}

func TestLongestSleepIsScaledOnlyToLargerWeights(t *testing.T) {
	var history loadHistory
	require.Zero(t, history.estimateLongestSleep(100))
	history.recordSleep(10*time.Second, 100)
	history.recordSleep(time.Second, 100)
	require.Equal(t, 10*time.Second, history.estimateLongestSleep(10))
	require.Equal(t, 50*time.Second, history.estimateLongestSleep(500))
}
