package worker

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

// uncancelableInstance generates for 10 s after each unstreamed request's start.
type uncancelableInstance struct{ silentInstance }

func (uncancelableInstance) StartStream(ctx context.Context, request *workerv1.Request, _ engine.Sink) {
	if !request.IsStreamed {
		go func() { time.AfterFunc(10*time.Second, engine.HoldSlot(ctx)) }()
	}
}

func TestCanceledRequestOccupiesItsSlotUntilTheEngineIsDone(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		digest := core.Digest{1}
		streams, router := connectStreamTable(t, digest, uncancelableInstance{})
		streams.slotCount = 1
		sendRequest := func() *testStream {
			defer time.Sleep(time.Second)
			return router.sendRequest(t, &workerv1.Request{Epoch: 1, Digest: digest[:]})
		}
		router.client.Cancel(sendRequest().streamID)
		refused := sendRequest()
		require.True(t, refused.hasEnded())
		require.Equal(t, workerv1.ErrorCode_ERROR_CODE_NO_CAPACITY, refused.getErrorCode())
		time.Sleep(10 * time.Second)
		require.False(t, sendRequest().hasEnded())
	})
}

func TestRequestIsPreemptedOnlyIfThatFreesItsEnginesSlot(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		digest := core.Digest{1}
		streams, router := connectStreamTable(t, digest, uncancelableInstance{})
		streams.slotCount = 2
		sendRequest := func(priority core.Priority, isStreamed bool) *testStream {
			defer time.Sleep(time.Second)
			return router.sendRequest(t, &workerv1.Request{Epoch: 1, Digest: digest[:], Priority: int32(priority), IsStreamed: isStreamed})
		}
		streamed, unstreamed := sendRequest(core.PriorityLow, true), sendRequest(core.PriorityLow, false)
		normal := sendRequest(core.PriorityNormal, true)
		require.Equal(t, []bool{true, false, false}, []bool{streamed.hasEnded(), unstreamed.hasEnded(), normal.hasEnded()})
		require.Equal(t, workerv1.ErrorCode_ERROR_CODE_NO_CAPACITY, sendRequest(core.PriorityNormal, true).getErrorCode())
		require.False(t, unstreamed.hasEnded())

		router.client.Cancel(normal.streamID)
		sendRequest(core.PriorityNormal, false)
		require.False(t, sendRequest(core.PriorityNormal, true).hasEnded())
		require.Equal(t, workerv1.ErrorCode_ERROR_CODE_PREEMPTED, unstreamed.getErrorCode())
	})
}

func TestHeldSlotIsNotPreemptedWhileItsEngineHasResults(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		digest := core.Digest{1}
		streams, router := connectStreamTable(t, digest, uncancelableInstance{})
		streams.slotCount = 2
		sendRequest := func(priority core.Priority, delay time.Duration) *testStream {
			defer time.Sleep(delay)
			return router.sendRequest(t, &workerv1.Request{Epoch: 1, Digest: digest[:], Priority: int32(priority)})
		}
		sendRequest(core.PriorityNormal, 5*time.Second)
		// The first request has its result 100 ms before the third.
		low := sendRequest(core.PriorityLow, 5100*time.Millisecond)
		require.Equal(t, workerv1.ErrorCode_ERROR_CODE_NO_CAPACITY, sendRequest(core.PriorityNormal, time.Second).getErrorCode())
		require.False(t, low.hasEnded())
		sendRequest(core.PriorityNormal, time.Second)
		require.Equal(t, workerv1.ErrorCode_ERROR_CODE_PREEMPTED, low.getErrorCode())
	})
}
