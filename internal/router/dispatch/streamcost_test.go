package dispatch

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSaturatedRouterTakesNoSampleOfPrefillDuration(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var isSaturated atomic.Bool
		isSaturated.Store(true)
		f.isSaturated = isSaturated.Load
		f.addEngine(4, digest1)
		f.calibratePrefill()
		require.Zero(t, f.prefill.GetEstimate().MeanDuration)

		isSaturated.Store(false)
		f.calibratePrefill()
		require.Positive(t, f.prefill.GetEstimate().MeanDuration)
	})
}
