package health

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/core/starvation"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/node/subprocess"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

// Server is an instance that runs in processes of its own, and so can hang.
type Server interface {
	engine.Instance
	// CheckHealth calls the server's own health check.
	CheckHealth(ctx context.Context) error
	SampleActivity() subprocess.Activity
}

// Options configure a Monitor.
type Options struct {
	Config
	ProbePrompt string
	// OnStallChange is called from one goroutine, and never after Close has returned.
	OnStallChange func(isStalled bool)
}

// Monitor is an engine.Instance that fails when its Server hangs or fails every request.
type Monitor struct {
	server  Server
	options Options
	failed  chan error
	cancel  context.CancelFunc
	stopped chan struct{}
	// clock times the observations.
	clock starvation.Clock

	// Each observation resets these.
	hasOutput, hasError, hasDemand atomic.Bool
	// These count the open requests of clients. A started stream has had a token.
	openRequestCount, unstreamedCount, startedStreamCount atomic.Int64
	// isUnresponsive means that the server's latest health check has failed.
	isUnresponsive atomic.Bool
	// probe is nil unless a probe is unanswered.
	probe atomic.Pointer[probe]
	// lastOutputAt is nil before the first observation with output.
	lastOutputAt atomic.Pointer[time.Time]
}

// probe is one request of the Monitor itself. It has no timeout, so that it keeps
// its position in the engine's queue.
type probe struct {
	startedAt time.Time
	end       chan *workerv1.End
	cancel    context.CancelFunc
	// laterUnstreamedCount counts the open unstreamed requests that are queued behind the probe.
	laterUnstreamedCount atomic.Int64
	// untilStall ends if the engine stalls while the probe is unanswered.
	untilStall  context.Context
	reportStall context.CancelFunc
}

// StartMonitor takes ownership of server.
func StartMonitor(server Server, options Options) *Monitor {
	ctx, cancel := context.WithCancel(context.Background())
	m := &Monitor{server: server, options: options, failed: make(chan error, 1), cancel: cancel, stopped: make(chan struct{})}
	go func() {
		defer close(m.stopped)
		m.failed <- m.waitForFailure(ctx)
	}()
	go m.pollHealth(ctx)
	return m
}

// Failed implements engine.Instance.
func (m *Monitor) Failed() <-chan error { return m.failed }

// CheckHealth calls the server's own health check.
func (m *Monitor) CheckHealth(ctx context.Context) error { return m.server.CheckHealth(ctx) }

// Close implements engine.Instance.
func (m *Monitor) Close() {
	m.cancel()
	<-m.stopped
	m.server.Close()
}

// pollHealth finds the faults of an engine without traffic, and a server that hangs while it has requests.
func (m *Monitor) pollHealth(ctx context.Context) {
	for backoff.Sleep(ctx, m.options.getProbeInterval()) == nil {
		isIdle := m.openRequestCount.Load() == 0
		hasFailed := (isIdle || m.probe.Load() != nil) && m.server.CheckHealth(ctx) != nil
		m.isUnresponsive.Store(hasFailed)
		if isIdle && hasFailed {
			m.hasDemand.Store(true)
		}
	}
}

// mayBeDecoding reports whether unstreamed responses can be what the probe waits for. A request behind the
// probe cannot be. An engine that decodes would also advance a started stream, and answer its health check.
func (m *Monitor) mayBeDecoding() bool {
	earlierCount := m.unstreamedCount.Load()
	if open := m.probe.Load(); open != nil {
		earlierCount -= open.laterUnstreamedCount.Load()
	}
	return earlierCount > 0 && m.startedStreamCount.Load() == 0 && !m.isUnresponsive.Load()
}

func (m *Monitor) waitForFailure(ctx context.Context) error {
	judge := policy{config: m.options.Config, sampleActivity: m.server.SampleActivity}
	for isStalled := false; ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case err := <-m.server.Failed():
			return err
		case <-time.After(m.options.getSampleInterval()):
		}
		observed := m.takeObservation(m.takeProbeEnd())
		if observed.hasOutput {
			m.lastOutputAt.Store(new(time.Now()))
		}
		m.clock.Tick(m.options.getSampleInterval())
		result := judge.evaluateObservation(observed)
		if result.failure != nil {
			return result.failure
		}
		switch open := m.probe.Load(); {
		case open == nil && result.needsProbe:
			m.startProbe(ctx)
		case open != nil && result.isHealthy:
			m.probe.Swap(nil).cancel()
		case open != nil && isStalled: // Routers have had one interval to learn of the stall.
			open.reportStall()
		}
		if result.isStalled != isStalled {
			isStalled = result.isStalled
			m.options.OnStallChange(isStalled)
		}
	}
}

func (m *Monitor) startProbe(ctx context.Context) {
	started := &probe{startedAt: time.Now(), end: make(chan *workerv1.End, 1)}
	ctx, started.cancel = context.WithCancel(ctx)
	started.untilStall, started.reportStall = context.WithCancel(context.Background())
	m.probe.Store(started)
	go func() {
		end, _ := engine.RunProbe(ctx, m.server, m.options.ProbePrompt)
		started.end <- end
	}()
}

// takeProbeEnd returns nil unless the open probe has ended.
func (m *Monitor) takeProbeEnd() *workerv1.End {
	open := m.probe.Load()
	if open == nil || len(open.end) == 0 {
		return nil
	}
	m.probe.Swap(nil).cancel()
	return <-open.end
}

// takeObservation includes probeEnd, which is nil unless a probe has just ended.
func (m *Monitor) takeObservation(probeEnd *workerv1.End) observation {
	observed := observation{
		time: m.clock.Now(), hasOutput: m.hasOutput.Swap(false), hasError: m.hasError.Swap(false),
		hasOpenRequest: m.openRequestCount.Load() > 0, mayBeDecoding: m.mayBeDecoding(),
	}
	hadDemand := m.hasDemand.Swap(false)
	observed.hasDemand = hadDemand || observed.hasOpenRequest
	isRefusal := probeEnd.GetStatus() == http.StatusTooManyRequests || probeEnd.GetStatus() == http.StatusServiceUnavailable
	switch {
	case probeEnd == nil, isRefusal && observed.hasOpenRequest:
	case probeEnd.GetErrorCode() == workerv1.ErrorCode_ERROR_CODE_UNSPECIFIED:
		observed.hasProbeResult, observed.hasOutput = true, true
	default:
		// The engine's own message may quote the request that broke it.
		observed.hasProbeResult, observed.probeError = true, errors.New(probeEnd.GetErrorMessage())
	}
	return observed
}
