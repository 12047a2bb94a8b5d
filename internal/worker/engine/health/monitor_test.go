package health

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/node/subprocess"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

const (
	probePrompt = "probe"
	forever     = 1000 * time.Hour
)

// stubServer has one behavior from its start. It runs in a synctest bubble.
type stubServer struct {
	// silence precedes all output.
	silence time.Duration
	// These statuses, unless 0, fail the requests at once.
	probeStatus, clientStatus  int
	usesCPU, hasStoppedProcess bool
	healthError                error

	startTime  time.Time
	probeCount atomic.Int64
}

func (s *stubServer) Failed() <-chan error              { return nil }
func (s *stubServer) Close()                            {}
func (s *stubServer) CheckHealth(context.Context) error { return s.healthError }

func (s *stubServer) SampleActivity() (activity subprocess.Activity) {
	if s.usesCPU {
		activity.CPUTime = time.Since(s.startTime)
	}
	if s.hasStoppedProcess {
		activity.StoppedProcessID = 7
	}
	return activity
}

func (s *stubServer) StartStream(ctx context.Context, request *workerv1.Request, sink engine.Sink) {
	status := s.clientStatus
	if len(request.Body) > 0 {
		s.probeCount.Add(1)
		status = s.probeStatus
	}
	go func() {
		if status == 0 && backoff.Sleep(ctx, s.silence-time.Since(s.startTime)) != nil {
			status = http.StatusInternalServerError
		}
		if status != 0 {
			sink.End(engine.NewEngineError(status, nil))
			return
		}
		for index := uint32(0); request.IsStreamed && index < request.MaxTokens && backoff.Sleep(ctx, 50*time.Millisecond) == nil; index++ {
			sink.WriteOutput(openaiwire.Output{Kind: openaiwire.OutputLiteral, TokenCount: 1})
		}
		sink.End(&workerv1.End{})
	}()
}

type fixture struct {
	*Monitor
	isStalled atomic.Bool
	// firstStallDelay is 0 until the first stall.
	firstStallDelay atomic.Int64
}

func startFixture(t *testing.T, server *stubServer) *fixture {
	f := &fixture{}
	server.startTime = time.Now()
	f.Monitor = StartMonitor(server, Options{Config: DefaultConfig(), ProbePrompt: probePrompt, OnStallChange: func(isStalled bool) {
		f.isStalled.Store(isStalled)
		f.firstStallDelay.CompareAndSwap(0, int64(time.Since(server.startTime)))
	}})
	t.Cleanup(f.Close)
	// Otherwise requests start at the instants of the monitor's samples, and in either order with them.
	time.Sleep(time.Millisecond)
	return f
}

func (f *fixture) sendRequest(ctx context.Context, request *workerv1.Request) <-chan *workerv1.End {
	result := make(chan *workerv1.End, 1)
	go func() {
		_, end, _ := engine.ReadResponse(ctx, f, request)
		result <- end
	}()
	return result
}

// sendTraffic starts five streams a second, and returns the failure within duration, if any.
func (f *fixture) sendTraffic(t *testing.T, duration time.Duration) error {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); {
		f.sendRequest(t.Context(), &workerv1.Request{IsStreamed: true, MaxTokens: 4})
		select {
		case err := <-f.Failed():
			return err
		case <-time.After(200 * time.Millisecond):
		}
	}
	return nil
}

func TestFaultyEngineIsAvoidedAndThenRestarted(t *testing.T) {
	for name, test := range map[string]struct {
		server       *stubServer
		restartDelay time.Duration
		expected     string
	}{
		"hang":            {&stubServer{silence: forever}, 90 * time.Second, "hang_timeout"},
		"spinning hang":   {&stubServer{silence: forever, usesCPU: true}, 10 * time.Minute, "busy_timeout"},
		"stopped process": {&stubServer{silence: forever, usesCPU: true, hasStoppedProcess: true}, 8 * time.Second, "process 7 is stopped"},
		"status 500":      {&stubServer{probeStatus: 500, clientStatus: 500}, 6 * time.Second, "failed every probe"},
		"status 503":      {&stubServer{probeStatus: 503, clientStatus: 503}, 6 * time.Second, "failed every probe"},
		"status 404":      {&stubServer{probeStatus: 404, clientStatus: 404}, 7 * time.Second, "failed every probe"},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Run(t, func(t *testing.T) {
				f := startFixture(t, test.server)
				require.ErrorContains(t, f.sendTraffic(t, time.Hour), test.expected)
				require.InDelta(t, test.restartDelay.Seconds(), time.Since(test.server.startTime).Seconds(), 2)
				require.True(t, f.isStalled.Load())
				require.Less(t, time.Duration(f.firstStallDelay.Load()), 6*time.Second)
			})
		})
	}
}

func TestLongPrefillIsNoFault(t *testing.T) {
	for _, server := range []*stubServer{{silence: 80 * time.Second, healthError: context.DeadlineExceeded}, {silence: 9 * time.Minute, usesCPU: true}} {
		bubble.Run(t, func(t *testing.T) {
			f := startFixture(t, server)
			prefill := f.sendRequest(t.Context(), &workerv1.Request{IsStreamed: true})
			time.Sleep(3 * time.Second)
			queued := f.sendRequest(t.Context(), &workerv1.Request{})
			require.Equal(t, workerv1.ErrorCode_ERROR_CODE_UNAVAILABLE, (<-queued).ErrorCode)
			require.True(t, f.isStalled.Load())

			lastResort := f.sendRequest(t.Context(), &workerv1.Request{})
			require.Zero(t, (<-prefill).ErrorCode)
			require.Zero(t, (<-lastResort).ErrorCode)
			require.NoError(t, f.sendTraffic(t, time.Second))
			require.False(t, f.isStalled.Load())
		})
	}
}

func TestLongUnstreamedResponsesInEverySlotAreNoFault(t *testing.T) {
	for _, probeStatus := range []int{0, http.StatusServiceUnavailable} {
		bubble.Run(t, func(t *testing.T) {
			f := startFixture(t, &stubServer{silence: 30 * time.Minute, usesCPU: true, probeStatus: probeStatus})
			require.Zero(t, (<-f.sendRequest(t.Context(), &workerv1.Request{})).ErrorCode)
			require.Empty(t, f.Failed())
		})
	}
}

func TestBadRequestsNeverAffectAHealthyEngine(t *testing.T) {
	for _, status := range []int{http.StatusBadRequest, http.StatusInternalServerError} {
		bubble.Run(t, func(t *testing.T) {
			server := &stubServer{clientStatus: status}
			f := startFixture(t, server)
			require.NoError(t, f.sendTraffic(t, 200*time.Second))
			require.Zero(t, f.firstStallDelay.Load())
			require.LessOrEqual(t, server.probeCount.Load(), int64(200))
		})
	}
}

func TestIdleOrStreamingEngineIsNotProbed(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		server := &stubServer{}
		f := startFixture(t, server)
		<-f.sendRequest(t.Context(), &workerv1.Request{IsStreamed: true, MaxTokens: 2000})
		time.Sleep(time.Hour)
		require.Zero(t, server.probeCount.Load())
		require.Zero(t, f.firstStallDelay.Load())
	})
}

func TestFailedHealthCheckFindsAHangWithoutTraffic(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		require.ErrorContains(t, <-startFixture(t, &stubServer{silence: forever, healthError: context.DeadlineExceeded}).Failed(), "hang_timeout")
	})
}

func TestSpinningEngineWithOnlyUnstreamedRequestsIsRestarted(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := startFixture(t, &stubServer{silence: forever, usesCPU: true})
		for startTime := time.Now(); len(f.Failed()) == 0; time.Sleep(10 * time.Second) {
			require.Less(t, time.Since(startTime), 12*time.Minute)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			t.Cleanup(cancel)
			f.sendRequest(ctx, &workerv1.Request{})
		}
		require.ErrorContains(t, <-f.Failed(), "busy_timeout")
	})
}

func TestUnresponsiveServerIsRestartedWhileItsUnstreamedRequestIsOpen(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := startFixture(t, &stubServer{silence: forever, usesCPU: true, healthError: context.DeadlineExceeded})
		f.sendRequest(t.Context(), &workerv1.Request{})
		time.Sleep(11 * time.Minute)
		require.Len(t, f.Failed(), 1)
	})
}

func TestStreamBehindLongUnstreamedResponsesRestartsNoEngine(t *testing.T) {
	for _, arrivalDelay := range []time.Duration{time.Millisecond, 15 * time.Minute} {
		bubble.Run(t, func(t *testing.T) {
			f := startFixture(t, &stubServer{silence: 40 * time.Minute, usesCPU: true})
			long := f.sendRequest(t.Context(), &workerv1.Request{})
			time.Sleep(arrivalDelay)
			require.Zero(t, (<-f.sendRequest(t.Context(), &workerv1.Request{IsStreamed: true, MaxTokens: 1})).ErrorCode)
			require.Zero(t, (<-long).ErrorCode)
			require.Empty(t, f.Failed())
		})
	}
}

func TestRequestThatKeepsItsQueuePositionWaitsForAFullKVCache(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := startFixture(t, &stubServer{silence: 40 * time.Second, usesCPU: true})
		f.sendRequest(t.Context(), &workerv1.Request{})
		time.Sleep(3 * time.Second)
		evicted, kept := f.sendRequest(t.Context(), &workerv1.Request{}), f.sendRequest(t.Context(), &workerv1.Request{KeepsQueuePosition: true})
		require.Equal(t, workerv1.ErrorCode_ERROR_CODE_UNAVAILABLE, (<-evicted).ErrorCode)
		require.Zero(t, (<-kept).ErrorCode)
	})
}
