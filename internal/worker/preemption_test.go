package worker

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

func newEndlessRequest(version *controlv1.Version, priority core.Priority, paddingSize int) *workerv1.Request {
	return &workerv1.Request{
		Epoch: 1, Digest: version.Digest, Endpoint: workerv1.Endpoint_ENDPOINT_COMPLETIONS, IsStreamed: true, MaxTokens: endlessTokenCount,
		Priority: int32(priority), Body: fmt.Appendf(nil, `{"prompt":"a"%s}`, strings.Repeat(" ", paddingSize)),
	}
}

func TestFullWorkerPreemptsTheNewestLowPriorityStreamOfAnyRouter(t *testing.T) {
	runWithFixture(t, func(config *Config) { config.SlotCount = 2 }, func(t *testing.T, f *fixture) {
		v1, otherRouter := f.activateVersion(f.pushVersion("v1")), f.connectRouter()
		older := otherRouter.sendRequest(t, newEndlessRequest(v1, core.PriorityLow, 0))
		newer := otherRouter.sendRequest(t, newEndlessRequest(v1, core.PriorityLow, 0))
		f.waitUntil(func() bool { return f.client.PeerPreemptibleLoad() == 2 })
		requireEnd := func(stream *testStream, expected workerv1.ErrorCode) {
			f.waitUntil(stream.hasEnded)
			require.Equal(t, expected, stream.getErrorCode())
		}
		requireEnd(f.sendRequest(t, newEndlessRequest(v1, core.PriorityLow, 0)), workerv1.ErrorCode_ERROR_CODE_NO_CAPACITY)

		f.startEndlessStream(v1)
		requireEnd(newer, workerv1.ErrorCode_ERROR_CODE_PREEMPTED)
		require.False(t, older.hasEnded())
		f.startEndlessStream(v1)
		requireEnd(older, workerv1.ErrorCode_ERROR_CODE_PREEMPTED)
		requireEnd(f.sendRequest(t, newEndlessRequest(v1, core.PriorityHigh, 0)), workerv1.ErrorCode_ERROR_CODE_NO_CAPACITY)
		require.Equal(t, []int{2, 0}, []int{f.client.PeerLoad(), f.client.PeerPreemptibleLoad()})
	})
}

func TestFullWorkerPreemptsAResumedStreamLast(t *testing.T) {
	runWithFixture(t, func(config *Config) { config.SlotCount = 2 }, func(t *testing.T, f *fixture) {
		v1 := f.activateVersion(f.pushVersion("v1"))
		uninterrupted := f.sendRequest(t, newEndlessRequest(v1, core.PriorityLow, 0))
		resumption := newEndlessRequest(v1, core.PriorityLow, 0)
		resumption.IsResumption = true
		resumed := f.sendRequest(t, resumption)
		f.startEndlessStream(v1)
		f.waitUntil(uninterrupted.hasEnded)
		f.waitForTokens(resumed, 1)
	})
}

func TestWorkerRefusesABodyBeyondItsKeysShareOfMemory(t *testing.T) {
	runWithFixture(t, func(config *Config) { config.RequestMemory = 4 << 20 }, func(t *testing.T, f *fixture) {
		v1 := f.activateVersion(f.pushVersion("v1"))
		first := f.sendRequest(t, newEndlessRequest(v1, core.PriorityNormal, 2<<20))
		second := f.sendRequest(t, newEndlessRequest(v1, core.PriorityNormal, 1<<20))
		f.waitUntil(second.hasEnded)
		require.Equal(t, workerv1.ErrorCode_ERROR_CODE_NO_MEMORY, second.getErrorCode())

		otherKey := newEndlessRequest(v1, core.PriorityNormal, 1<<20)
		otherKey.KeyHash = 1
		f.waitForTokens(f.sendRequest(t, otherKey), 1)
		f.client.Cancel(first.streamID)
		f.waitForTokens(f.sendRequest(t, newEndlessRequest(v1, core.PriorityNormal, 1<<20)), 1)
	})
}
