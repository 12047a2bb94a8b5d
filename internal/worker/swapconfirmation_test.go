package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/release"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

// confirmVersion acts as the leader for a version that a fresh engine holds, and returns its reference.
func (f *fixture) confirmVersion(version *controlv1.Version, earlier ...*controlv1.SwapReference) *controlv1.SwapReference {
	reference := f.getReference(version)
	f.setVerdict(version, resultPassed, append(earlier, reference)...)
	f.waitUntil(func() bool {
		return !f.getVersionReport(version).GetEngine().GetNeedsCheck() && !f.getVersionReport(version).GetEngine().GetIsConfirming()
	})
	return reference
}

func TestUnconfirmedVersionServesOnlyFromAFreshStart(t *testing.T) {
	runWithFixture(t, enableConfirmedSwaps, func(t *testing.T, f *fixture) {
		v1, v2 := f.activateVersion(f.pushVersion("v1")), f.pushVersion("v2")
		reference := f.confirmVersion(v1)
		require.NotNil(t, f.status.Load().GetReport().GetNextLoad().GetUnconfirmedScope())
		forecast := f.stageVersion(v2)
		require.NotNil(t, forecast.GetUnconfirmedScope())
		require.GreaterOrEqual(t, forecast.GetDuration().AsDuration(), loadDelay)

		f.requireLoadTime(v2, swapDelay+loadDelay)
		started, sample := f.getVersionReport(v2).GetEngine(), f.waitForSample()
		require.False(t, started.GetSwapped())
		require.True(t, started.GetIsConfirming())
		require.True(t, sample.GetCheck().GetIsConfirmation())
		require.Equal(t, started.GetFingerprint().String(), sample.GetFingerprint().String())

		f.confirmVersion(v2, reference)
		require.Nil(t, f.status.Load().GetReport().GetSwapSample())
		for _, confirmed := range []*controlv1.Version{v1, v2} {
			f.requireLoadTime(confirmed, swapDelay)
			require.True(t, f.getVersionReport(confirmed).GetEngine().GetSwapped())
		}
	})
}

func TestEngineThatStartedOnAnUnconfirmedTargetDoesNotSwapBack(t *testing.T) {
	runWithFixture(t, enableConfirmedSwaps, func(t *testing.T, f *fixture) {
		v1, v2 := f.activateVersion(f.pushVersion("v1")), f.pushVersion("v2")
		f.confirmVersion(v1)
		f.setTarget(v2, workerName)
		f.waitForState(v2, stateReady)
		f.setTarget(nil)
		require.False(t, f.waitForState(v1, stateReady).GetEngine().GetSwapped())
	})
}

func TestMismatchOfAnotherVersionStopsNoConfirmedEngine(t *testing.T) {
	runWithFixture(t, enableConfirmedSwaps, func(t *testing.T, f *fixture) {
		v1 := f.activateVersion(f.pushVersion("v1"))
		reference := f.confirmVersion(v1)
		f.activateVersion(f.pushVersion("v2"))
		open := f.startEndlessStream(f.activateVersion(v1))
		require.True(t, f.getVersionReport(v1).GetEngine().GetSwapped())
		f.setVerdict(v1, resultMismatched, reference)
		f.waitUntil(func() bool { return !f.status.Load().GetReport().GetNextLoad().GetSwaps() })
		f.waitForTokens(open, drainTokenCount)
	})
}

func TestConfirmationOfAReleaseThatFailsItsChecksCostsNoStart(t *testing.T) {
	runWithFixture(t, enableConfirmedSwaps, func(t *testing.T, f *fixture) {
		v1 := f.activateVersion(f.pushVersion("v1"))
		f.confirmVersion(v1)
		wrong := f.pushFiles("wrong", enginetest.Files{
			"weights": make([]byte, versionSize), release.FileName: []byte("checks: [{name: sum, request: {prompt: Hi}, expect: xyz}]"),
		})
		f.setTarget(wrong, workerName)
		require.Contains(t, f.waitForState(wrong, stateFailed).GetError(), "check `sum`")
		f.requireLoadTime(v1, swapDelay)
	})
}

func TestWorkerWithTwoResidentVersionsWaitsForTheSelectedWorker(t *testing.T) {
	const waitDuration = loadDelay + swapDelay
	for name, test := range map[string]struct {
		selectedWorker string
		// result is that of the selected worker's confirmation after waitDuration, unless it is 0.
		result         controlv1.SwapVerdict_Result
		expectedDelay  time.Duration
		expectsSwapped bool
	}{
		"another worker confirms":   {"other", resultPassed, waitDuration + swapDelay, true},
		"another worker mismatches": {"other", resultMismatched, waitDuration + loadDelay, false},
		"this worker is selected":   {workerName, 0, swapDelay + loadDelay, false},
		"the leader selects none":   {"", 0, selectionTimeout + swapDelay + loadDelay, false},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(config *Config) { enableConfirmedSwaps(config); config.ResidentVersionLimit = 2 }, func(t *testing.T, f *fixture) {
				// The fake engine's parameter digest for v3 comes from an earlier start.
				v3 := f.activateVersion(f.pushVersion("v3"))
				reference := f.confirmVersion(v3)
				f.desired.SwapVerdicts = nil
				f.activateVersion(f.pushVersion("v1"))
				v2 := f.activateVersion(f.pushVersion("v2"))
				f.confirmVersion(v2)
				f.setTarget(v3)
				scope := f.waitForState(v3, stateLoading).GetEngine().GetScope()
				startTime := time.Now()
				if test.selectedWorker != "" {
					f.desired.SwapCheck = &controlv1.SwapCheck{Id: 1, Worker: test.selectedWorker, Digest: v3.Digest, IsAudit: true, IsConfirmation: true, Scope: scope}
					f.sendDesiredState()
				}
				if test.result != 0 {
					time.Sleep(waitDuration)
					f.setVerdict(v2, test.result, reference)
				}
				f.requireReadyAfter(v3, startTime.Add(-5*time.Millisecond), test.expectedDelay)
				require.Equal(t, test.expectsSwapped, f.getVersionReport(v3).GetEngine().GetSwapped())
			})
		})
	}
}

func TestMismatchOutlastsItsLossByTheControlGroupAndARestart(t *testing.T) {
	runWithFixture(t, enableSwaps, func(t *testing.T, f *fixture) {
		v1 := f.activateVersion(f.pushVersion("v1"))
		f.setVerdict(v1, resultMismatched)
		f.waitUntil(func() bool {
			return f.status.Load().GetReport().GetNextLoad().GetRestartReason() == "the verdict's reason"
		})
		require.Nil(t, f.getVersionReport(v1).GetEngine().GetLostMismatch())
		f.stopWorker()
		f.startWorker()
		f.desired.SwapVerdicts[0].Result = resultPassed
		f.sendDesiredState()
		require.Equal(t, resultMismatched, f.waitForState(v1, stateReady).GetEngine().GetLostMismatch().GetResult())
		require.False(t, f.stageVersion(f.pushVersion("v2")).GetSwaps())
	})
}
