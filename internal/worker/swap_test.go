package worker

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/release"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

const (
	loadDelay = 20 * time.Second
	swapDelay = 4 * time.Second
	// maxLoadOverhead bounds what a worker adds to its engine's delay, in virtual time.
	maxLoadOverhead = 60 * time.Millisecond

	resultPassed     = controlv1.SwapVerdict_RESULT_PASSED
	resultMismatched = controlv1.SwapVerdict_RESULT_MISMATCHED
)

func enableConfirmedSwaps(config *Config) {
	limitToOneVersion(config)
	config.Engine.Fake.LoadDelay, config.Engine.Fake.SwapDelay = loadDelay, new(swapDelay)
}

func enableSwaps(config *Config) {
	enableConfirmedSwaps(config)
	config.Engine.ServesUnconfirmedSwaps = true
}

// setVerdict acts as the leader for the scope of the engine that holds version.
func (f *fixture) setVerdict(version *controlv1.Version, result controlv1.SwapVerdict_Result, references ...*controlv1.SwapReference) {
	f.waitUntil(func() bool { return f.getVersionReport(version).GetEngine() != nil })
	f.desired.SwapVerdicts = []*controlv1.SwapVerdict{{
		Scope: f.getVersionReport(version).GetEngine().GetScope(), Result: result, Reason: "the verdict's reason", Check: f.desired.SwapCheck, References: references,
	}}
	f.desired.SwapCheck = nil
	f.sendDesiredState()
}

// startSwappableVersion returns a ready version whose profile may swap.
func (f *fixture) startSwappableVersion() *controlv1.Version {
	version := f.activateVersion(f.pushVersion("v1"))
	f.setVerdict(version, resultPassed)
	f.waitUntil(func() bool { return f.status.Load().GetReport().GetNextLoad().GetSwaps() })
	return version
}

// stageVersion returns the forecast of the first report in which version is verified.
func (f *fixture) stageVersion(version *controlv1.Version) *controlv1.LoadForecast {
	f.setTarget(version)
	return f.waitForState(version, stateVerified).GetLoadForecast()
}

// requireLoadTime assigns version, which must become ready after expected.
func (f *fixture) requireLoadTime(version *controlv1.Version, expected time.Duration) {
	f.test.Helper()
	startTime := time.Now()
	f.desired.Assignments = map[string]string{workerName: version.GetName()}
	f.sendDesiredState()
	f.requireReadyAfter(version, startTime, expected)
}

func (f *fixture) requireReadyAfter(version *controlv1.Version, startTime time.Time, expected time.Duration) {
	f.test.Helper()
	f.waitForState(version, stateReady)
	require.WithinRange(f.test, time.Now(), startTime.Add(expected), startTime.Add(expected+maxLoadOverhead))
}

func (f *fixture) requestCheck(version *controlv1.Version, isAudit bool) {
	f.desired.SwapCheck = &controlv1.SwapCheck{Id: f.desired.LogIndex, Worker: workerName, Digest: version.Digest, IsAudit: isAudit}
	f.sendDesiredState()
}

func (f *fixture) waitForSample() *controlv1.SwapSample {
	f.waitUntil(func() bool { return f.status.Load().GetReport().GetSwapSample() != nil })
	return f.status.Load().GetReport().GetSwapSample()
}

func TestSwapAndRollbackTakeTheSwapDelayAndEqualAFreshStart(t *testing.T) {
	runWithFixture(t, enableSwaps, func(t *testing.T, f *fixture) {
		v1, v2 := f.startSwappableVersion(), f.pushVersion("v2")
		firstText := f.runRequest(v1, 5).text
		require.True(t, f.stageVersion(v2).GetSwaps())
		f.requireLoadTime(v2, swapDelay)
		swappedText := f.runRequest(v2, 5).text
		require.NotEqual(t, firstText, swappedText)
		require.InDelta(t, swapDelay, f.getVersionReport(v1).GetLoadForecast().GetDuration().AsDuration(), float64(maxLoadOverhead))

		f.activateVersion(v2)
		f.requireLoadTime(v1, swapDelay)
		require.Equal(t, firstText, f.runRequest(v1, 5).text)

		f.stopWorker()
		f.startWorker()
		f.requireLoadTime(v2, loadDelay)
		require.Equal(t, swappedText, f.runRequest(v2, 5).text)
	})
}

func TestWorkerRestartsAndSaysWhy(t *testing.T) {
	weights := bytes.Repeat([]byte("2"), versionSize)
	for expected, test := range map[string]struct {
		files  enginetest.Files
		result controlv1.SwapVerdict_Result
	}{
		"no check has compared":  {enginetest.Files{"weights": weights}, 0},
		"the verdict's reason":   {enginetest.Files{"weights": weights}, resultMismatched},
		"tokenizer.json differs": {enginetest.Files{"weights": weights, "tokenizer.json": []byte("{}")}, resultPassed},
		"shape differs":          {enginetest.Files{"weights": weights[1:]}, resultPassed},
		"command differs":        {enginetest.Files{"weights": weights, release.FileName: []byte("arguments: [--fast]")}, resultPassed},
	} {
		t.Run(expected, func(t *testing.T) {
			runWithFixture(t, enableSwaps, func(t *testing.T, f *fixture) {
				v1, v2 := f.activateVersion(f.pushVersion("v1")), f.pushFiles("v2", test.files)
				if test.result != 0 {
					f.setVerdict(v1, test.result)
				}
				forecast := f.stageVersion(v2)
				require.Contains(t, forecast.GetRestartReason(), expected)
				require.InDelta(t, loadDelay, forecast.GetDuration().AsDuration(), float64(maxLoadOverhead))
				startTime := time.Now()
				f.setTarget(v2, workerName)
				f.waitForState(v2, stateReady)
				require.GreaterOrEqual(t, time.Since(startTime), loadDelay)
			})
		})
	}
}

func TestRollbackDuringASwapCostsNoStart(t *testing.T) {
	runWithFixture(t, enableSwaps, func(_ *testing.T, f *fixture) {
		v1, v2 := f.startSwappableVersion(), f.pushVersion("v2")
		f.setTarget(v2, workerName)
		f.waitForState(v2, stateLoading)
		startTime := time.Now()
		time.Sleep(time.Second)
		f.setTarget(nil)
		f.requireReadyAfter(v1, startTime, 2*swapDelay-5*time.Millisecond)
	})
}

func TestReleaseThatFailsItsChecksIsSwappedOut(t *testing.T) {
	runWithFixture(t, enableSwaps, func(t *testing.T, f *fixture) {
		v1 := f.startSwappableVersion()
		wrong := f.pushFiles("wrong", enginetest.Files{
			"weights": make([]byte, versionSize), release.FileName: []byte("checks: [{name: sum, request: {prompt: Hi}, expect: xyz}]"),
		})
		f.setTarget(wrong, workerName)
		require.Contains(t, f.waitForState(wrong, stateFailed).GetError(), "check `sum`")
		f.requireLoadTime(v1, swapDelay)
	})
}

func TestWorkerWithTwoResidentVersionsSwapsTheOlderEngine(t *testing.T) {
	runWithFixture(t, func(config *Config) { enableSwaps(config); config.ResidentVersionLimit = 2 }, func(t *testing.T, f *fixture) {
		f.setVerdict(f.activateVersion(f.pushVersion("v1")), resultPassed)
		v2, v3 := f.activateVersion(f.pushVersion("v2")), f.pushVersion("v3")
		open, startTime := f.startEndlessStream(v2), time.Now()
		f.setTarget(v3)
		require.True(t, f.waitForState(v3, stateReady).GetEngine().GetSwapped())
		require.Less(t, time.Since(startTime), loadDelay/2)
		f.waitForTokens(open, 1)
	})
}

func TestCheckedEngineServesOnlyAfterItsVerdict(t *testing.T) {
	for name, test := range map[string]struct {
		result         controlv1.SwapVerdict_Result
		expectedDelay  time.Duration
		expectsSwapped bool
	}{"passed": {resultPassed, 0, true}, "mismatched": {resultMismatched, loadDelay, false}, "no peer": {0, loadDelay, false}} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, enableSwaps, func(t *testing.T, f *fixture) {
				v1 := f.activateVersion(f.pushVersion("v1"))
				fresh := f.getVersionReport(v1).GetEngine()
				require.True(t, fresh.GetNeedsCheck())
				f.requestCheck(v1, false)
				sample := f.waitForSample()
				require.Equal(t, fresh.GetFingerprint().String(), sample.GetFingerprint().String())
				require.Equal(t, swapDelay, sample.GetSwapDuration().AsDuration())
				time.Sleep(loadDelay)
				require.Equal(t, stateLoading, f.getVersionReport(v1).GetState())

				if test.result != 0 {
					f.setVerdict(v1, test.result)
				}
				f.desired.SwapCheck = nil
				f.requireLoadTime(v1, test.expectedDelay)
				require.Equal(t, test.expectsSwapped, f.getVersionReport(v1).GetEngine().GetSwapped())
				require.Equal(t, test.result == 0, f.status.Load().GetReport().GetSwapSample() != nil)
			})
		})
	}
}

func TestAuditWaitsForStreamsAndComparesWithARestart(t *testing.T) {
	runWithFixture(t, enableSwaps, func(t *testing.T, f *fixture) {
		f.startSwappableVersion()
		v2 := f.activateVersion(f.pushVersion("v2"))
		open := f.startEndlessStream(v2)
		f.requestCheck(v2, true)
		require.False(t, f.waitForState(v2, stateVerified).GetLoadForecast().GetSwaps())
		f.desired.SwapCheck = nil
		f.requireLoadTime(v2, 0)

		f.requestCheck(v2, true)
		f.waitForTokens(open, drainTokenCount)
		f.client.Cancel(open.streamID)
		sample := f.waitForSample()
		restarted := f.waitForState(v2, stateReady).GetEngine()
		require.False(t, restarted.GetSwapped())
		require.Equal(t, sample.GetFingerprint().String(), restarted.GetFingerprint().String())
	})
}

func TestSwapThatDiffersFromTheReferenceNeverServesAgain(t *testing.T) {
	for _, isKnownBefore := range []bool{false, true} {
		t.Run(fmt.Sprint("known_before=", isKnownBefore), func(t *testing.T) {
			runWithFixture(t, enableSwaps, func(t *testing.T, f *fixture) {
				v2 := f.activateVersion(f.pushVersion("v2"))
				agreement, v1 := f.getReference(v2), f.startSwappableVersion()
				reference := &controlv1.SwapReference{Digest: v2.Digest, ParameterDigest: []byte("other")}
				if isKnownBefore {
					f.setVerdict(v1, resultPassed, reference)
					f.setAgreements(agreement)
					f.stageVersion(v2)
					f.requireLoadTime(v2, swapDelay+loadDelay)
				} else {
					open := f.startEndlessStream(f.activateVersion(v2))
					f.setVerdict(v2, resultMismatched, reference)
					f.waitUntil(open.hasEnded)
					f.waitForState(v2, stateLoading)
				}
				require.False(t, f.waitForState(v2, stateReady).GetEngine().GetSwapped())
			})
		})
	}
}

func TestHostMemoryHoldsTheVersionThatIsNeededNext(t *testing.T) {
	runWithFixture(t, func(config *Config) { enableSwaps(config); config.HostMemoryLimit = new(units.Bytes(versionSize)) }, func(t *testing.T, f *fixture) {
		v1, v2 := f.startSwappableVersion(), f.pushVersion("v2")
		require.Empty(t, f.stageVersion(v2).GetHostMemoryProblem())
		f.requireLoadTime(v2, swapDelay)
		require.Contains(t, f.getVersionReport(v1).GetLoadForecast().GetHostMemoryProblem(), "host_memory_limit")
		f.activateVersion(v2)
		f.waitUntil(func() bool { return f.getVersionReport(v1).GetLoadForecast().GetHostMemoryProblem() == "" })
	})
}

func (f *fixture) getWeightsPath(version *controlv1.Version) string {
	_, directory, err := store.InspectVersion(f.workerNode.Config.DataDir, controlapi.GetDigest(version))
	require.NoError(f.test, err)
	return filepath.Join(directory, "weights")
}

// corruptWeightsSilently preserves the file's modification time.
func (f *fixture) corruptWeightsSilently(version *controlv1.Version) {
	path := f.getWeightsPath(version)
	before, err := os.Stat(path)
	require.NoError(f.test, err)
	enginetest.CorruptFile(f.test, path)
	require.NoError(f.test, os.Chtimes(path, before.ModTime(), before.ModTime()))
}

func TestWorkerDrainsOnlyAfterItHasVerifiedTheTarget(t *testing.T) {
	runWithFixture(t, enableSwaps, func(t *testing.T, f *fixture) {
		v1, v2 := f.startSwappableVersion(), f.pushVersion("v2")
		f.stageVersion(v2)
		// Without a seeder, the worker cannot repair the file.
		f.desired.Registry = &controlv1.Registry{LogIndex: 2, Members: controlapi.EncodeMembers([]core.Member{f.member})}
		f.sendDesiredState()
		time.Sleep(time.Second)
		f.corruptWeightsSilently(v2)
		time.Sleep(2 * preparationPollInterval)
		f.setTarget(v2, workerName)
		require.Never(t, func() bool { return f.getVersionReport(v1).GetState() != stateReady }, loadDelay, 10*time.Millisecond)

		f.desired.Registry = &controlv1.Registry{LogIndex: 3, Members: controlapi.EncodeMembers(f.members)}
		f.sendDesiredState()
		require.True(t, f.waitForState(v2, stateReady).GetEngine().GetSwapped())
	})
}

func TestFileThatChangesAfterItsVerificationIsRepairedBeforeServing(t *testing.T) {
	runWithFixture(t, enableSwaps, func(t *testing.T, f *fixture) {
		v1 := f.startSwappableVersion()
		expected := f.runRequest(v1, 3).text
		f.activateVersion(f.pushVersion("v2"))
		f.corruptWeightsSilently(v1)
		require.Equal(t, expected, f.runRequest(f.activateVersion(v1), 3).text)
	})
}
