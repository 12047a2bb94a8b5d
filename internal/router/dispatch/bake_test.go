package dispatch

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTokensReachTheBakeSample(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.addWorker(1, digest1)
		_, attempt := f.openStream()
		f.advanceTime(40 * time.Millisecond)
		attempt.sendTokens("b", "c")
		attempt.finish()
		require.EqualValues(t, 20, slices.Max(f.recorder.ListSamples()[0].GetAnonymous().GetTokenIntervalMilliseconds()))
	})
}
