package dispatch

import (
	"cmp"
	"time"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/net/streamlink"
	"github.com/gulmora/gulmora/internal/router/pacing"
	"github.com/gulmora/gulmora/internal/router/prefill"
)

const (
	// refusalBackoff is how long a migration avoids a target that has refused it or was too slow.
	refusalBackoff = 200 * time.Millisecond
	// failedMigrationDelay follows a target whose engine has failed.
	failedMigrationDelay = 3 * time.Second
	// A reserve that the drainer has not asked for within reserveLifetime goes to the client.
	reserveLifetime = time.Second
	// maxLearnedCoverage bounds what slow targets add to a reserve, because a target may hang.
	maxLearnedCoverage = 20 * time.Second
)

type migrationState uint8

const (
	// migrationIdle has neither a buffer nor a target.
	migrationIdle migrationState = iota
	// migrationFilling: the source runs ahead of the client. A target has answered
	// as a warm-up, and only keeps its slot for the next one.
	migrationFilling
	// migrationStarting: the target continues from the end of the reserve, and its first output replaces the source.
	migrationStarting
	// migrationWarming: the client gets all of the source's output, and the target only fills its engine's prefix cache.
	migrationWarming
)

// migration moves a stream to a second attempt before it ends the first, so that it cannot
// cut the stream. Package pacing explains the reserve. The drainer decides when and where to
// move. The stream's mutex guards it, and the methods that other types call accept a nil receiver.
type migration struct {
	stream *Stream
	state  migrationState
	// buffer and timer are nil exactly in migrationIdle.
	buffer          *pacing.Buffer
	timer           *time.Timer
	target          attempt
	targetStartedAt time.Time
	// requestedAt is the last call of fillReserve.
	requestedAt time.Time

	// The remaining fields are what earlier targets have shown.
	notBefore    time.Time
	isImpossible bool
	hasWarmedUp  bool
	minCoverage  time.Duration
	avoided      *upstream
	avoidedAt    time.Time
}

func (m *migration) hasTarget(streamID streamlink.StreamID) bool {
	return m != nil && m.target.id == streamID
}

func (m *migration) isBuffering() bool { return m != nil && m.state != migrationIdle }

// needsTarget reports whether the drainer may give the stream a target.
func (m *migration) needsTarget(now time.Time) bool {
	return m == nil || m.state <= migrationFilling && !now.Before(m.notBefore)
}

// getWarmedTarget returns the upstream that has the stream's prompt in its cache, or nil.
func (m *migration) getWarmedTarget() *upstream {
	if m == nil || m.state != migrationFilling {
		return nil
	}
	return m.target.upstream
}

// fillReserve lets the reserve grow until it hides prefillDuration and maxWait. It returns the wait at a target that it hides now,
// which is negative until it hides prefillDuration and minCoverage. The caller repeats it until it starts a target.
func (m *migration) fillReserve(prefillDuration, maxWait time.Duration, now time.Time) (coveredWait time.Duration) {
	if m.state == migrationIdle {
		m.state, m.buffer = migrationFilling, pacing.NewBuffer(m.stream.getMeanTokenInterval(), m.stream.lastProgressAt, now)
		m.timer = time.AfterFunc(m.buffer.GetDeadline().Sub(now), m.handleTimer)
	}
	m.requestedAt = now
	m.buffer.SetCoverage(max(prefillDuration+maxWait, m.minCoverage))
	covered := m.buffer.GetCoveredDuration(now)
	if covered < m.minCoverage {
		return covered - m.minCoverage
	}
	return covered - prefillDuration
}

// startTarget requires migrationFilling without a target. It takes ownership of target.
func (m *migration) startTarget(target attempt, isWarmUp bool, now time.Time) {
	tried := target.upstream
	err := m.stream.sendRequest(&target, m.buffer.Seal(), true)
	if err != nil {
		m.avoidTarget(tried, now)
		return
	}
	m.state, m.target, m.targetStartedAt = migrationStarting, target, now
	if isWarmUp {
		m.state = migrationWarming
		m.buffer.Bypass()
	}
}

// appendOutput takes the source's next output. The caller flushes the stream.
func (m *migration) appendOutput(output openaiwire.Output, now time.Time) {
	m.buffer.Append(output)
	if output.Kind == openaiwire.OutputLiteral {
		m.cancel()
	} else {
		m.releaseDueOutput(now)
	}
}

func (m *migration) forwardOutputs(outputs []openaiwire.Output) {
	for _, output := range outputs {
		m.stream.response.appendOutput(output, false)
	}
}

func (m *migration) releaseDueOutput(now time.Time) {
	m.forwardOutputs(m.buffer.TakeDue(now))
	if m.state != migrationStarting || !m.buffer.IsOverrun() {
		return
	}
	router := m.stream.services
	router.metrics.migrationOverruns.Inc()
	if canWarmUp(m.target.upstream, router.prefill.GetEstimate()) && !m.hasWarmedUp {
		m.state = migrationWarming
		return
	}
	m.minCoverage = min(max(2*now.Sub(m.targetStartedAt), m.minCoverage), maxLearnedCoverage)
	m.avoidTarget(m.target.upstream, now)
}

// canWarmUp is false for a peer, which may give the next attempt another worker.
func canWarmUp(target *upstream, estimate prefill.Estimate) bool {
	return !target.isPeer() && estimate.HasPrefixCache()
}

// handleTimer locks the stream.
func (m *migration) handleTimer() {
	m.stream.mutex.Lock()
	defer m.stream.mutex.Unlock()
	switch now := time.Now(); {
	case m.state == migrationIdle:
		return
	case m.state == migrationFilling && now.Sub(m.requestedAt) > reserveLifetime:
		m.cancel()
	case m.state != migrationFilling && now.Sub(m.targetStartedAt) > max(m.stream.services.config.TokenTimeout, 2*m.minCoverage, m.buffer.GetCoverage()):
		m.postpone(failedMigrationDelay)
	default:
		m.releaseDueOutput(now)
		// An overdue token leaves as soon as the source sends it.
		m.timer.Reset(cmp.Or(max(m.buffer.GetDeadline().Sub(now), 0), pacing.MaxGap))
	}
	m.stream.flush(false)
}

// handleTargetOutput precedes each output of the target.
func (m *migration) handleTargetOutput(now time.Time) {
	m.stream.endPrefill(&m.target, now)
	switch m.state {
	case migrationStarting:
		m.switchToTarget(stateStreaming, now)
	case migrationWarming:
		m.state, m.hasWarmedUp, m.requestedAt = migrationFilling, true, now
		m.buffer.Unseal(now)
	}
}

// switchToTarget ends the source, and the migration.
func (m *migration) switchToTarget(state streamState, now time.Time) {
	stream := m.stream
	m.forwardOutputs(m.buffer.TakeSealed())
	stream.attempt.cancel()
	stream.state, stream.attempt, stream.lastProgressAt, stream.migration = state, m.target, now, nil
	stream.firstTokenAt, stream.firstTokenCount = now, stream.response.tokenCount
	m.target = attempt{}
	m.cancel()
	stream.services.metrics.migrations.Inc()
}

// replaceFailedSource lets a target that is starting take over at once, and reports whether there is one.
func (m *migration) replaceFailedSource() (isReplaced bool) {
	if m == nil || m.state != migrationStarting {
		return false
	}
	m.switchToTarget(stateStarting, time.Now())
	m.stream.retry.budget.Renew(time.Now())
	m.stream.flush(false)
	return true
}

// handleTargetEnd applies the last event of a target that has not replaced the source.
func (m *migration) handleTargetEnd(end *workerv1.End) {
	switch code := end.GetErrorCode(); {
	case code == workerv1.ErrorCode_ERROR_CODE_UNSPECIFIED && m.state == migrationStarting:
		m.switchToTarget(stateStreaming, time.Now())
		m.stream.handleEnd(end)
		return
	case code == workerv1.ErrorCode_ERROR_CODE_NOT_RESUMABLE || code == workerv1.ErrorCode_ERROR_CODE_INVALID_REQUEST || end.GetSuspectedCrashId() != 0:
		m.isImpossible = true
		m.cancel()
	case code == workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED:
		m.postpone(failedMigrationDelay)
	default:
		m.avoidTarget(m.target.upstream, time.Now())
	}
	m.stream.flush(false)
}

// avoidTarget ends the target, if there is one, and keeps the reserve for another.
func (m *migration) avoidTarget(avoided *upstream, now time.Time) {
	m.target.cancel()
	m.state, m.requestedAt, m.avoided, m.avoidedAt = migrationFilling, now, avoided, now
	m.buffer.Unseal(now)
}

// listAvoided returns the upstreams that must not be the next target.
func (m *migration) listAvoided(now time.Time) []*upstream {
	if now.Sub(m.avoidedAt) < refusalBackoff {
		return []*upstream{m.stream.attempt.upstream, m.avoided}
	}
	return []*upstream{m.stream.attempt.upstream}
}

func (m *migration) postpone(delay time.Duration) {
	m.cancel()
	m.notBefore = time.Now().Add(delay)
}

// cancel gives the response all of the source's output. The caller flushes the stream.
func (m *migration) cancel() {
	if m.isBuffering() {
		m.target.cancel()
		m.timer.Stop()
		m.forwardOutputs(m.buffer.TakeAll())
		m.state, m.buffer, m.timer = migrationIdle, nil, nil
	}
}
