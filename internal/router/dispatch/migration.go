package dispatch

import (
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/net/streamlink"
	"github.com/gulmora/gulmora/internal/router/spill"
)

const (
	// A migration withholds a stream's output until maxMigrationGap after its last
	// token. It waits minMigrationWait even if the tokens are further apart.
	maxMigrationGap  = 400 * time.Millisecond
	minMigrationWait = 300 * time.Millisecond
	// urgentMigrationGap applies to a stream that is too slow for maxMigrationGap, if its drain is urgent.
	urgentMigrationGap = 2 * time.Second
	// The delays before the next migration of a stream, after a target that had no slot, and after
	// one that failed. After a target that was too slow, the delay doubles from the first to the second.
	refusedMigrationDelay = 200 * time.Millisecond
	failedMigrationDelay  = 3 * time.Second
)

// migration moves a stream to a second attempt before it ends the first, so that
// it cannot cut the stream. The stream's mutex guards it.
//
// target continues from the checkpoint while the first attempt's output is withheld. The first
// output of target replaces that attempt. If it does not arrive in time, the client gets the withheld
// output, which makes target obsolete. target then only fills its engine's prefix cache, for one repetition there.
type migration struct {
	stream *Stream
	target attempt
	// isObsolete means that the client has output that follows target's checkpoint.
	isObsolete bool
	withheld   []openaiwire.Output
	// isRepetition means that target follows an obsolete one.
	isRepetition bool
	// timeoutCount counts the repetitions that were too slow.
	timeoutCount uint8
	notBefore    time.Time
}

func canMigrate(stream *Stream, now time.Time) bool {
	isDue := stream.migration == nil || stream.migration.target.upstream == nil && !now.Before(stream.migration.notBefore)
	return isDue && stream.state == stateStreaming && stream.response.phase == phaseResumable && !stream.trial.IsRunning()
}

func newMigrationRequest(stream *Stream, now time.Time, mayUsePeer bool) *slotRequest {
	request := stream.newSlotRequest(now)
	request.mayUsePeer, request.needsIsolation = mayUsePeer, false
	if request.purpose != spill.PurposeLowPriority {
		request.purpose = spill.PurposeMigration
	}
	return request
}

func startMigration(stream *Stream, target attempt) {
	if stream.migration == nil {
		stream.migration = &migration{stream: stream}
	}
	stream.migration.startTarget(target, false)
}

// hasTarget accepts a nil receiver.
func (m *migration) hasTarget(streamID streamlink.StreamID) bool {
	return m != nil && m.target.id == streamID
}

// isWithholding accepts a nil receiver.
func (m *migration) isWithholding() bool {
	return m != nil && m.target.upstream != nil && !m.isObsolete
}

func (m *migration) withholdOutput(output openaiwire.Output) {
	m.withheld = append(m.withheld, cloneOutput(output))
}

func (m *migration) startTarget(target attempt, isRepetition bool) {
	request := m.stream.request
	request.IsMigration, request.NeedsIsolation = true, false
	err := m.stream.sendRequest(&target)
	request.IsMigration = false
	if err != nil {
		return
	}
	m.target, m.isObsolete, m.isRepetition = target, false, isRepetition
	time.AfterFunc(max(m.getMaxGap()-time.Since(m.stream.lastProgressAt), minMigrationWait), func() { m.handleTimeout(target.id) })
}

func (m *migration) getMaxGap() time.Duration {
	// A gap is up to one token interval at the source, and at least one at the target.
	meanTokenInterval := m.stream.lastProgressAt.Sub(m.stream.startedAt) / time.Duration(max(m.stream.response.tokenCount, 1))
	if isTooSlow := m.timeoutCount > 0 || 2*meanTokenInterval > maxMigrationGap; isTooSlow && m.isUrgent() {
		return urgentMigrationGap
	}
	return maxMigrationGap
}

// isUrgent reports whether requests for another version are queued for lack of workers, or the stream's version
// was rolled back. If that was too slow, its long streams would delay the release that fixes it.
func (m *migration) isUrgent() bool {
	slots, digest := m.stream.services.scheduler, m.stream.getDigest()
	slots.mutex.Lock()
	defer slots.mutex.Unlock()
	currentDigest := controlapi.GetDigest(slots.desired.GetCurrent())
	return isRolledBack(slots.desired, digest) || digest != currentDigest && slots.queue.IsSlotAwaited(currentDigest)
}

// handleTimeout locks the stream.
func (m *migration) handleTimeout(targetID streamlink.StreamID) {
	m.stream.mutex.Lock()
	defer m.stream.mutex.Unlock()
	switch {
	case m.target.id != targetID:
	case m.isRepetition:
		delay := refusedMigrationDelay << m.timeoutCount
		if delay < failedMigrationDelay {
			m.timeoutCount++
		}
		m.postpone(min(delay, failedMigrationDelay))
	default:
		m.releaseWithheldOutput()
		m.stream.flush(false)
	}
}

// handleTargetOutput precedes the first output of the target.
func (m *migration) handleTargetOutput() {
	if !m.isObsolete {
		m.switchToTarget()
		return
	}
	warmed := m.target.upstream
	m.cancel()
	if m.stream.response.phase == phaseResumable {
		m.startTarget(m.stream.services.scheduler.reserveSlot(newMigrationRequest(m.stream, time.Now(), false), warmed), true)
	}
}

func (m *migration) switchToTarget() {
	stream := m.stream
	stream.attempt.cancel()
	stream.state, stream.attempt, stream.migration = stateStarting, m.target, nil
	m.target = attempt{}
	stream.services.metrics.migrations.Inc()
}

// handleTargetEnd applies the last event of a target that had no output.
func (m *migration) handleTargetEnd(end *workerv1.End) {
	switch code := end.GetErrorCode(); {
	case code == workerv1.ErrorCode_ERROR_CODE_UNSPECIFIED && !m.isObsolete:
		m.switchToTarget()
		m.stream.handleEnd(end)
	case code == workerv1.ErrorCode_ERROR_CODE_NOT_RESUMABLE || code == workerv1.ErrorCode_ERROR_CODE_INVALID_REQUEST || end.GetSuspectedCrashId() != 0:
		m.postpone(m.stream.services.config.StreamTimeout)
	case code == workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED:
		m.postpone(failedMigrationDelay)
	default:
		m.postpone(refusedMigrationDelay)
	}
}

// postpone leaves the stream on its first attempt for at least delay. It can end the stream.
func (m *migration) postpone(delay time.Duration) {
	m.cancel()
	m.notBefore = time.Now().Add(delay)
	m.stream.flush(false)
}

// cancel accepts a nil receiver.
func (m *migration) cancel() {
	if m != nil {
		m.target.cancel()
		m.releaseWithheldOutput()
	}
}

func (m *migration) releaseWithheldOutput() {
	for _, output := range m.withheld {
		m.stream.lastProgressAt = time.Now()
		m.stream.forwardOutput(output, false)
	}
	m.withheld, m.isObsolete = nil, true
}
