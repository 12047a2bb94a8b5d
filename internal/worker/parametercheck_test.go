package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// getReference returns the parameters of the engine that holds version.
func (f *fixture) getReference(version *controlv1.Version) *controlv1.SwapReference {
	reference := &controlv1.SwapReference{Digest: version.Digest, ParameterDigest: f.getVersionReport(version).GetEngine().GetFingerprint().GetParameterDigest()}
	require.NotEmpty(f.test, reference.GetParameterDigest())
	return reference
}

// setAgreements acts as the leader after setVerdict.
func (f *fixture) setAgreements(agreements ...*controlv1.SwapReference) {
	f.desired.SwapVerdicts[0].Agreements = agreements
	f.sendDesiredState()
}

func TestFreshStartThatDiffersFromTheReferenceDoesNotServe(t *testing.T) {
	runWithFixture(t, enableConfirmedSwaps, func(t *testing.T, f *fixture) {
		v1, v2 := f.activateVersion(f.pushVersion("v1")), f.pushVersion("v2")
		f.confirmVersion(v1, &controlv1.SwapReference{Digest: v2.Digest, ParameterDigest: []byte("other")})
		f.setTarget(v2, workerName)
		f.waitUntil(func() bool { return f.getVersionReport(v2).GetRejectedLoad() != nil })
		require.Equal(t, stateLoading, f.getVersionReport(v2).GetState(), "the swap is reported before the start has ended")
		require.Never(t, func() bool { return f.getVersionReport(v2).GetState() == stateReady }, 2*(swapDelay+loadDelay), 10*time.Millisecond)
		require.Equal(t, errParameterOutlier.Error(), f.waitForState(v2, stateFailed).GetError())

		// The worker still reports the start after its return to v1, so that a second worker's can overrule the reference.
		f.setTarget(v2)
		f.waitForState(v1, stateReady)
		parameterDigest := f.getVersionReport(v2).GetRejectedLoad().GetFingerprint().GetParameterDigest()
		f.setAgreements(&controlv1.SwapReference{Digest: v2.Digest, ParameterDigest: parameterDigest})
		f.setTarget(v2, workerName)
		require.Nil(t, f.waitForState(v2, stateReady).GetRejectedLoad())
	})
}

func TestServingEngineStopsOnceOtherWorkersAgreeOnOtherParameters(t *testing.T) {
	runWithFixture(t, enableConfirmedSwaps, func(t *testing.T, f *fixture) {
		v1 := f.activateVersion(f.pushVersion("v1"))
		own, other := f.getReference(v1), &controlv1.SwapReference{Digest: v1.Digest, ParameterDigest: []byte("other")}
		open := f.startEndlessStream(v1)
		f.setVerdict(v1, resultMismatched, other)
		f.waitForTokens(open, drainTokenCount)
		f.setAgreements(other, own)
		f.waitForTokens(open, drainTokenCount)

		f.setAgreements(other)
		f.waitUntil(open.hasEnded)
		require.Equal(t, own.GetParameterDigest(), f.waitForState(v1, stateFailed).GetRejectedLoad().GetFingerprint().GetParameterDigest())
		f.setAgreements()
		f.waitForState(v1, stateReady)
	})
}

func TestTieBreakRestartsTheEngineOnce(t *testing.T) {
	runWithFixture(t, enableConfirmedSwaps, func(t *testing.T, f *fixture) {
		v1 := f.activateVersion(f.pushVersion("v1"))
		own, other := f.getReference(v1), &controlv1.SwapReference{Digest: v1.Digest, ParameterDigest: []byte("other")}
		open := f.startEndlessStream(v1)
		f.setVerdict(v1, resultMismatched, other)
		f.desired.SwapVerdicts[0].TieBreaks = []*controlv1.SwapReference{other}
		f.sendDesiredState()
		f.waitForTokens(open, drainTokenCount)

		f.desired.SwapVerdicts[0].TieBreaks = []*controlv1.SwapReference{own}
		f.sendDesiredState()
		f.waitUntil(func() bool { return f.getVersionReport(v1).GetDraining() })
		// The leader withdraws the tie-break once the worker is not ready.
		f.desired.SwapVerdicts[0].TieBreaks = nil
		f.sendDesiredState()
		f.waitForTokens(open, drainTokenCount)
		f.desired.SwapVerdicts[0].TieBreaks = []*controlv1.SwapReference{own}
		require.True(t, f.getVersionReport(v1).GetDraining())
		f.sendDesiredState()
		f.client.Cancel(open.streamID)
		f.waitForState(v1, stateLoading)
		require.Equal(t, own.GetParameterDigest(), f.waitForState(v1, stateReady).GetEngine().GetEarlierParameterDigest())
		require.Never(t, func() bool { return f.getVersionReport(v1).GetState() != stateReady }, 2*loadDelay, 10*time.Millisecond)
	})
}
