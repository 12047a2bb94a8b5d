package health

import (
	"context"
	"net/http"
	"sync/atomic"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/net/streamlink"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

// StartStream implements engine.Instance.
//
// A request that is queued behind an unanswered probe cannot be the long prefill
// that blocks it. If the engine stalls before that request has output, it ends
// as unavailable, so that its router tries another worker. Engines whose KV caches
// are full stall in the same way, so routers bound that with KeepsQueuePosition.
func (m *Monitor) StartStream(ctx context.Context, request *workerv1.Request, sink engine.Sink) {
	observed := &observedSink{Sink: sink, monitor: m, clientCtx: ctx, isStreamed: request.GetIsStreamed(), probeAhead: m.probe.Load()}
	observed.addToOpenCounts(1)
	m.hasDemand.Store(true)
	if ahead := observed.probeAhead; ahead != nil && ahead.untilStall.Err() == nil && !request.GetKeepsQueuePosition() {
		ctx, observed.cancel = context.WithCancel(ctx)
		observed.stopEviction = context.AfterFunc(ahead.untilStall, func() {
			observed.isEvicted.Store(true)
			observed.cancel()
		})
	}
	m.server.StartStream(ctx, request, observed)
}

// observedSink reports one stream's progress to its Monitor.
type observedSink struct {
	engine.Sink
	monitor    *Monitor
	clientCtx  context.Context
	isStreamed bool
	// probeAhead was unanswered at the request's start, or is nil.
	probeAhead *probe
	hasToken   bool

	// cancel and stopEviction are nil unless the request is queued behind a probe.
	cancel       context.CancelFunc
	stopEviction func() bool
	isEvicted    atomic.Bool
}

func (s *observedSink) addToOpenCounts(delta int64) {
	s.monitor.openRequestCount.Add(delta)
	switch {
	case s.hasToken:
		s.monitor.startedStreamCount.Add(delta)
	case !s.isStreamed:
		s.monitor.unstreamedCount.Add(delta)
		if s.probeAhead != nil {
			s.probeAhead.laterUnstreamedCount.Add(delta)
		}
	}
}

func (s *observedSink) WriteOutput(output openaiwire.Output) {
	if s.stopEviction != nil {
		s.stopEviction()
		s.stopEviction = nil
	}
	if s.isStreamed && !s.hasToken && output.CountNewTokens() > 0 {
		s.hasToken = true
		s.monitor.startedStreamCount.Add(1)
	}
	// The load keeps the cache line shared between the streams' cores.
	if output.CountNewTokens() > 0 && !s.monitor.hasOutput.Load() {
		s.monitor.hasOutput.Store(true)
	}
	s.Sink.WriteOutput(output)
}

func (s *observedSink) End(end *workerv1.End) {
	s.addToOpenCounts(-1)
	switch {
	case end.GetErrorCode() == workerv1.ErrorCode_ERROR_CODE_UNSPECIFIED:
		s.monitor.hasOutput.Store(true)
	case s.isEvicted.Load():
		end = streamlink.NewFailure(workerv1.ErrorCode_ERROR_CODE_UNAVAILABLE, "the engine is stalled")
	case s.clientCtx.Err() != nil:
	case end.GetErrorCode() == workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED, end.GetStatus() >= http.StatusInternalServerError:
		s.monitor.hasError.Store(true)
	}
	s.Sink.End(end)
}
