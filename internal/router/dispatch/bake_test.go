package dispatch

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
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

func TestLengthOfAnUnstreamedResponseReachesTheBakeSample(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.addWorker(1, digest1)
		f.Start(&workerv1.Request{Body: []byte("body")}, &testClient{fixture: f})
		attempt := f.receiveAttempt(0)
		f.advanceTime(400 * time.Millisecond)
		attempt.sendEnd(&workerv1.End{Body: []byte("end"), CompletionTokenCount: 20})
		require.EqualValues(t, 20, slices.Max(f.recorder.ListSamples()[0].GetAnonymous().GetResponseTokenMilliseconds()))
	})
}
