package health

import (
	"fmt"
	"time"

	"github.com/gulmora/gulmora/internal/node/subprocess"
)

// busyCoreShare is the CPU use above which an engine is computing.
const busyCoreShare = 0.2

// observation is what happened since the previous one.
type observation struct {
	time time.Time
	// hasOutput means that a stream advanced, or a request or a probe succeeded.
	hasOutput bool
	// hasError means that a request failed for a reason that the engine may have caused.
	hasError bool
	// hasDemand means that a request started or is open, or that the health check failed.
	hasDemand      bool
	hasOpenRequest bool
	// mayBeDecoding means that the engine may be generating only responses that are silent until they end.
	mayBeDecoding bool
	// probeError is the result if hasProbeResult. A probe that is refused for overload has none.
	hasProbeResult bool
	probeError     error
}

// verdict is what the policy asks for.
type verdict struct {
	needsProbe, isStalled bool
	// isHealthy means that no probe result is awaited.
	isHealthy bool
	// failure, if set, asks for a restart.
	failure error
}

// policy judges one engine. Clients' requests can only trigger a check; the
// worker's own probe decides it, so no client can cause a restart.
// It has no I/O and reads no clock.
type policy struct {
	config Config
	// sampleActivity is called only while the engine is stalled.
	sampleActivity func() subprocess.Activity

	// silence runs from the first demand after the last output.
	silence stopwatch
	// failing runs from the first of consecutive failed probes.
	failing stopwatch
	// During silence, idle runs while the engine computes nothing, stopped while
	// one of its processes is stopped, and unexplained unless it may be decoding.
	idle, stopped, unexplained stopwatch

	// isSuspected lasts from a client's error until a probe succeeds.
	isSuspected                        bool
	lastObservationTime, lastProbeTime time.Time
	lastActivity                       subprocess.Activity
	// lastActivityTime is zero until the first sample of a stall.
	lastActivityTime time.Time
}

// stopwatch measures for how long a condition has held without interruption.
type stopwatch struct{ startTime time.Time }

func (s *stopwatch) isRunning() bool { return !s.startTime.IsZero() }

func (s *stopwatch) measureCondition(now time.Time, holds bool) time.Duration {
	if !holds {
		s.startTime = time.Time{}
		return 0
	}
	if !s.isRunning() {
		s.startTime = now
	}
	return now.Sub(s.startTime)
}

func (p *policy) evaluateObservation(observed observation) verdict {
	now := observed.time
	if now.Sub(p.lastObservationTime) > p.config.StallTimeout {
		p.silence = stopwatch{} // The worker itself was paused, and has output left to read.
	}
	p.lastObservationTime = now
	silenceDuration := p.silence.measureCondition(now, !observed.hasOutput && (observed.hasDemand || p.silence.isRunning()))
	if observed.hasProbeResult {
		p.isSuspected = observed.probeError != nil
		if duration := p.failing.measureCondition(now, p.isSuspected); duration >= p.config.StallTimeout {
			return verdict{failure: fmt.Errorf("the engine has failed every probe for %v: %w", p.config.StallTimeout, observed.probeError)}
		}
	}
	p.isSuspected = p.isSuspected || observed.hasError

	result := verdict{isStalled: p.failing.isRunning(), isHealthy: !p.isSuspected && !p.silence.isRunning()}
	probeInterval := p.config.getProbeInterval()
	if (p.isSuspected || silenceDuration >= probeInterval) && now.Sub(p.lastProbeTime) >= probeInterval {
		result.needsProbe, p.lastProbeTime = true, now
	}
	if silenceDuration < p.config.StallTimeout {
		p.idle, p.unexplained, p.stopped, p.lastActivityTime = p.silence, p.silence, stopwatch{}, time.Time{}
		return result
	}
	result.isStalled = true
	if now.Sub(p.lastActivityTime) >= probeInterval {
		result.failure = p.diagnoseSilence(observed, silenceDuration)
	}
	return result
}

// diagnoseSilence returns nil while a long prefill, or unstreamed responses in
// every slot, can explain the silence.
func (p *policy) diagnoseSilence(observed observation, silenceDuration time.Duration) error {
	now, activity := observed.time, p.sampleActivity()
	isBusy := (activity.CPUTime - p.lastActivity.CPUTime).Seconds() >= busyCoreShare*now.Sub(p.lastActivityTime).Seconds()
	p.lastActivity, p.lastActivityTime = activity, now
	idleDuration := p.idle.measureCondition(now, !isBusy)
	stoppedDuration := p.stopped.measureCondition(now, activity.StoppedProcessID != 0)
	unexplainedDuration := p.unexplained.measureCondition(now, !observed.mayBeDecoding)
	switch {
	case stoppedDuration >= p.config.StallTimeout/2:
		return fmt.Errorf("the engine has produced no output for %v, and its process %d is stopped", silenceDuration.Round(time.Second), activity.StoppedProcessID)
	case idleDuration >= p.config.HangTimeout:
		return fmt.Errorf("the engine has produced no output within hang_timeout %v", p.config.HangTimeout)
	case unexplainedDuration >= p.config.BusyTimeout:
		return fmt.Errorf("the engine uses CPU, but has produced no output within busy_timeout %v", p.config.BusyTimeout)
	}
	return nil
}
