package worker

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/core/memorybudget"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/net/streamlink"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

var largeToken = openaiwire.Output{Kind: openaiwire.OutputLiteral, TokenCount: 1, Data: make([]byte, 64<<10)}

// burstInstance generates a request's max_tokens at once.
type burstInstance struct{ silentInstance }

func (burstInstance) StartStream(_ context.Context, request *workerv1.Request, sink engine.Sink) {
	go func() {
		for range request.MaxTokens {
			sink.WriteOutput(largeToken)
		}
		sink.End(&workerv1.End{})
		sink.Flush()
	}()
}

func runWithBurstInstance(t *testing.T, test func(t *testing.T, streams *streamTable, router *testRouter, startBurst func(tokenCount uint32) *testStream)) {
	bubble.Run(t, func(t *testing.T) {
		digest := core.Digest{1}
		streams, router := connectStreamTable(t, digest, burstInstance{})
		streams.memory = memorybudget.New(1 << 20)
		test(t, streams, router, func(tokenCount uint32) *testStream {
			defer time.Sleep(time.Second)
			return router.sendRequest(t, &workerv1.Request{Epoch: 1, Digest: digest[:], IsStreamed: true, MaxTokens: tokenCount, OutputWindow: 1})
		})
	})
}

func TestStreamKeepsItsSlotUntilItsWindowAdmitsAllOutput(t *testing.T) {
	runWithBurstInstance(t, func(t *testing.T, streams *streamTable, router *testRouter, startBurst func(uint32) *testStream) {
		const tokenCount = 4
		started := startBurst(tokenCount)
		for receivedCount := 1; receivedCount < tokenCount; receivedCount++ {
			require.EqualValues(t, receivedCount, started.tokenCount.Load())
			require.Equal(t, 1, streams.countOpen())
			router.client.ExtendWindow(started.streamID, streamlink.GetOutputSize(largeToken))
			time.Sleep(time.Second)
		}
		require.EqualValues(t, tokenCount, started.tokenCount.Load())
		require.True(t, started.hasEnded())
		require.Equal(t, workerv1.ErrorCode_ERROR_CODE_UNSPECIFIED, started.getErrorCode())
		require.Zero(t, streams.countOpen())
		require.Zero(t, streams.memory.GetUsedSize())
	})
}

func TestHeldOutputCountsAgainstRequestMemory(t *testing.T) {
	runWithBurstInstance(t, func(t *testing.T, streams *streamTable, router *testRouter, startBurst func(uint32) *testStream) {
		small, large := startBurst(4), startBurst(32)
		require.Equal(t, workerv1.ErrorCode_ERROR_CODE_NO_MEMORY, large.getErrorCode())
		require.False(t, small.hasEnded())
		router.client.Cancel(small.streamID)
		time.Sleep(time.Second)
		require.Zero(t, streams.countOpen())
		require.Zero(t, streams.memory.GetUsedSize())
	})
}
