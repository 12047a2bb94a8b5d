package worker

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/worker/engine/fake"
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

func TestWorkerPreemptsOnlyAsMuchKVMemoryAsARequestNeeds(t *testing.T) {
	const kvSize = 100_000
	configure := func(config *Config) {
		config.Engine.Fake.Timing, config.Engine.Fake.Batched.KVTokenCount = fake.TimingBatched, kvSize/openaiwire.BytesPerToken
	}
	runWithFixture(t, configure, func(t *testing.T, f *fixture) {
		v1 := f.activateVersion(f.pushVersion("v1"))
		startPrompt := func(priority core.Priority, promptSize uint32) *testStream {
			request := newEndlessRequest(v1, priority, 0)
			request.PromptSize = promptSize
			started := f.sendRequest(t, request)
			f.waitForTokens(started, 2)
			return started
		}
		var lowStreams []*testStream
		for range 5 {
			lowStreams = append(lowStreams, startPrompt(core.PriorityLow, kvSize/5))
		}
		f.client.Cancel(startPrompt(core.PriorityNormal, kvSize+1).streamID)
		require.False(t, slices.ContainsFunc(lowStreams, (*testStream).hasEnded), "neither low priority nor a prompt that fits no engine preempts")
		startPrompt(core.PriorityNormal, kvSize/5)
		require.False(t, slices.ContainsFunc(lowStreams[:3], (*testStream).hasEnded))
		for _, preempted := range lowStreams[3:] {
			require.True(t, preempted.hasEnded())
			require.Equal(t, workerv1.ErrorCode_ERROR_CODE_PREEMPTED, preempted.getErrorCode())
		}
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
