package openai

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/core/expectedfailure"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

// newEndlessRequest returns a request that a llama-server with --context-shift never ends.
func newEndlessRequest(isStreamed bool) *workerv1.Request {
	return &workerv1.Request{Endpoint: textEndpoint, Body: []byte(`{"prompt":"m1w3","temperature":0}`), IsStreamed: isStreamed}
}

func TestCanceledUnstreamedRequestHoldsItsSlotWhileLlamaServerGenerates(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	server := loadRealServer(t, withArguments(enginetest.GetLlamaServer(t), "--context-shift", "--ctx-size", "2048"))
	countBusySlots := func() int {
		slots, _ := queryPath(t.Context(), server.endpoint, "/slots") // After a failure the caller tries again.
		return strings.Count(gjson.GetBytes(slots, "#.is_processing").Raw, "true")
	}
	streamCtx, cancelStream := context.WithCancel(t.Context())
	defer cancelStream()
	server.StartStream(streamCtx, newEndlessRequest(true), &signalingSink{hasToken: make(chan struct{}), end: make(chan *workerv1.End, 1)})

	// A pause of a second, as on a busy machine, lets the server notice a cancellation.
	var isHeld atomic.Bool
	busyCount, wasHeld := 0, false
	for attemptCount := 0; attemptCount < 10 && busyCount < 2; attemptCount++ {
		require.Eventually(t, func() bool { return !isHeld.Load() && countBusySlots() == 1 }, time.Minute, 10*time.Millisecond)
		ctx, cancel := context.WithCancel(engine.WithSlotHolder(t.Context(), func() func() {
			isHeld.Store(true)
			return func() { isHeld.Store(false) }
		}))
		sink := &outputSink{end: make(chan *workerv1.End)}
		server.StartStream(ctx, newEndlessRequest(false), sink)
		require.Eventually(t, func() bool { return countBusySlots() == 2 }, time.Minute, 10*time.Millisecond)
		cancel()
		require.NotEmpty(t, (<-sink.end).ErrorMessage)
		time.Sleep(2 * time.Second)
		wasHeld, busyCount = isHeld.Load(), countBusySlots()
	}
	expectedfailure.Run(t, "B99", func(t require.TestingT) { require.Equal(t, 1, busyCount) })
	require.True(t, wasHeld)

	cancelStream()
	require.Eventually(t, func() bool { return !isHeld.Load() }, time.Minute, 10*time.Millisecond)
}
