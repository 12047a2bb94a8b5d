package dispatch

import (
	"cmp"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
)

const (
	// A migration withholds a stream's output until maxMigrationGap after its last
	// token. It waits minMigrationWait even if the tokens are further apart.
	maxMigrationGap  = 400 * time.Millisecond
	minMigrationWait = 300 * time.Millisecond
	// urgentMigrationGap applies to a stream that is too slow for maxMigrationGap, if its drain is urgent.
	urgentMigrationGap = 2 * time.Second
	// migrationsPerPass bounds the prefills that a router starts every upstreamCheckInterval for one worker's streams.
	migrationsPerPass = 32
	// All drains together start migrations for this percentage of the router's streams in one pass, or for the
	// minimum. A rollout drains a quarter of a site at once, and that many prefills would delay every other stream.
	drainPercentPerPass, minDrainMigrationsPerPass = 4, 8
	// remoteMigrationDelay is how long a drain uses only this site's slots. Other sites start to drain the same
	// version at the same time, and until their reports show that, they appear to have room for every stream.
	remoteMigrationDelay = 500 * time.Millisecond
	// The delays before the next migration of a stream, after a target that had no slot, and after
	// one that failed. After a target that was too slow, the delay doubles from the first to the second.
	refusedMigrationDelay = 200 * time.Millisecond
	failedMigrationDelay  = 3 * time.Second
)

// migration moves a stream to a second attempt before it ends the first, so that
// it cannot cut the stream.
//
// In stateMigrating, target continues from the checkpoint while the first attempt's
// output is withheld. The first output of target replaces that attempt. If it does not
// arrive in time, the client gets the withheld output, which makes target obsolete.
// target then only fills its engine's prefix cache, for one repetition there.
type migration struct {
	target   attempt
	withheld []openaiwire.Output
	// isRepetition means that target follows an obsolete one.
	isRepetition bool
	// timeoutCount counts the repetitions that were too slow.
	timeoutCount uint8
	notBefore    time.Time
}

// evacuation is an upstream whose streams should leave.
type evacuation struct {
	source *upstream
	// digests is the versions whose streams should leave, or nil for all.
	digests []core.Digest
	// evictedIDs is the only streams that should leave a peer.
	evictedIDs  []uint64
	streamCount int
	mayUsePeer  bool
}

func (e evacuation) includesStream(stream *Stream) bool {
	if e.source.isPeer() {
		return slices.Contains(e.evictedIDs, uint64(stream.attempt.id))
	}
	return e.digests == nil || slices.Contains(e.digests, stream.label.Digest)
}

// listEvacuations puts the workers with the fewest streams first. If free slots
// are scarce, they then empty whole workers.
func (d *Dispatcher) listEvacuations(now time.Time) (evacuations []evacuation) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, connected := range d.workers {
		digests := connected.drainingDigests
		if !connected.isAccepting() || connected.health.IsEjected(now) {
			digests = nil
		} else if len(digests) == 0 {
			connected.evacuationStartedAt = time.Time{}
			continue
		}
		connected.evacuationStartedAt = cmp.Or(connected.evacuationStartedAt, now)
		mayUsePeer := digests == nil || now.Sub(connected.evacuationStartedAt) >= remoteMigrationDelay
		evacuations = append(evacuations, evacuation{source: connected.upstream, digests: digests, streamCount: connected.getLoad(), mayUsePeer: mayUsePeer})
	}
	for _, listed := range d.peers {
		for _, connected := range listed.links {
			if evictedIDs := connected.evictedStreamIDs; len(evictedIDs) > 0 {
				evacuations = append(evacuations, evacuation{source: connected.upstream, evictedIDs: evictedIDs, streamCount: len(evictedIDs), mayUsePeer: true})
			}
		}
	}
	slices.SortFunc(evacuations, func(a, b evacuation) int {
		return cmp.Or(cmp.Compare(a.streamCount, b.streamCount), cmp.Compare(a.source.member.Name, b.source.member.Name))
	})
	return evacuations
}

// migrateStreams starts to move the streams of workers that are draining, stopping or slow.
func (d *Dispatcher) migrateStreams() {
	type streamClass struct {
		digest     core.Digest
		mayUsePeer bool
	}
	now, lacksSlots := time.Now(), map[streamClass]bool{}
	d.mutex.Lock()
	drainBudget := max(len(d.streams)*drainPercentPerPass/100, minDrainMigrationsPerPass)
	d.mutex.Unlock()
	for _, next := range d.listEvacuations(now) {
		startedCount, limit := 0, migrationsPerPass
		if next.digests != nil {
			limit = min(limit, drainBudget)
		}
		next.source.visitStreams(func(stream *Stream) {
			class := streamClass{stream.label.Digest, next.mayUsePeer && !stream.isFromPeer}
			if startedCount >= limit || !next.includesStream(stream) || !stream.canMigrate(now) {
				return
			}
			var target attempt
			if !lacksSlots[class] {
				target = d.assignMigrationTarget(stream, now, class.mayUsePeer)
			}
			lacksSlots[class] = target.upstream == nil
			if target.upstream != nil {
				startedCount++
				stream.startMigration(target, false)
			} else if sink, isSpilled := stream.sink.(*spillSink); isSpilled && next.mayUsePeer {
				sink.requestMigration()
			}
		})
		drainBudget -= startedCount
	}
}

func (s *Stream) canMigrate(now time.Time) bool {
	return s.state == stateStreaming && s.phase == phaseResumable && s.migration.target.upstream == nil &&
		!now.Before(s.migration.notBefore) && !s.trial.isRunning
}

// assignMigrationTarget returns the zero attempt unless a slot is free that no queued stream needs.
func (d *Dispatcher) assignMigrationTarget(stream *Stream, now time.Time, mayUsePeer bool) attempt {
	stream.request.NeedsIsolation = false
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isSlotAwaitedLocked(stream.label.Digest) {
		return attempt{}
	}
	chosen := d.chooseHealthyWorkerLocked(stream, now)
	if chosen == nil && mayUsePeer {
		chosen = d.choosePeerLocked(stream, now, false)
	}
	return d.reserveSlotLocked(stream, chosen)
}

func (s *Stream) startMigration(target attempt, isRepetition bool) {
	s.request.IsMigration = true
	err := s.sendRequest(target)
	s.request.IsMigration = false
	if err != nil {
		return
	}
	s.state, s.migration.target, s.migration.isRepetition = stateMigrating, target, isRepetition
	time.AfterFunc(max(s.getMaxMigrationGap()-time.Since(s.lastProgressAt), minMigrationWait), func() { s.handleMigrationTimeout(target) })
}

func (s *Stream) getMaxMigrationGap() time.Duration {
	// A gap is up to one token interval at the source, and at least one at the target.
	meanTokenInterval := s.lastProgressAt.Sub(s.startedAt) / time.Duration(max(s.tokenCount, 1))
	if isTooSlow := s.migration.timeoutCount > 0 || 2*meanTokenInterval > maxMigrationGap; isTooSlow && s.dispatcher.isDrainUrgent(s.label.Digest) {
		return urgentMigrationGap
	}
	return maxMigrationGap
}

// isDrainUrgent reports whether requests for another version are queued for lack of workers, or digest was
// rolled back. If it was too slow, its long streams would delay the release that fixes it.
func (d *Dispatcher) isDrainUrgent(digest core.Digest) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	currentDigest := controlapi.GetDigest(d.desired.GetCurrent())
	return isRolledBack(d.desired, digest) || digest != currentDigest && d.isSlotAwaitedLocked(currentDigest)
}

// handleMigrationTimeout locks the stream.
func (s *Stream) handleMigrationTimeout(target attempt) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.migration.target.id != target.id:
	case s.migration.isRepetition:
		delay := refusedMigrationDelay << s.migration.timeoutCount
		if delay < failedMigrationDelay {
			s.migration.timeoutCount++
		}
		s.postponeMigration(min(delay, failedMigrationDelay))
	default:
		s.releaseWithheldOutput()
		s.flush(false)
	}
}

// handleMigrationOutput precedes the first output of the target.
func (s *Stream) handleMigrationOutput() {
	if s.state == stateMigrating {
		s.completeMigration()
		return
	}
	warmed := s.migration.target.upstream
	if s.cancelMigration(); s.phase != phaseResumable {
		return
	}
	s.dispatcher.mutex.Lock()
	target := s.dispatcher.reserveSlotLocked(s, warmed)
	s.dispatcher.mutex.Unlock()
	s.startMigration(target, true)
}

func (s *Stream) completeMigration() {
	s.cancelAttempt()
	s.state, s.attempt, s.migration = stateStarting, s.migration.target, migration{}
	s.dispatcher.metrics.migrations.Inc()
}

// handleMigrationEnd applies the last event of a target that had no output.
func (s *Stream) handleMigrationEnd(end *workerv1.End) {
	switch code := end.GetErrorCode(); {
	case code == workerv1.ErrorCode_ERROR_CODE_UNSPECIFIED && s.state == stateMigrating:
		s.completeMigration()
		s.handleEnd(end)
	case code == workerv1.ErrorCode_ERROR_CODE_NOT_RESUMABLE || code == workerv1.ErrorCode_ERROR_CODE_INVALID_REQUEST || end.GetSuspectedCrashId() != 0:
		s.postponeMigration(s.dispatcher.config.StreamTimeout)
	case code == workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED:
		s.postponeMigration(failedMigrationDelay)
	default:
		s.postponeMigration(refusedMigrationDelay)
	}
}

// postponeMigration leaves the stream on its first attempt for at least delay. It can end the stream.
func (s *Stream) postponeMigration(delay time.Duration) {
	s.cancelMigration()
	s.migration.notBefore = time.Now().Add(delay)
	s.flush(false)
}

// cancelMigration does nothing if the stream has no target.
func (s *Stream) cancelMigration() {
	s.migration.target.cancel()
	s.releaseWithheldOutput()
}

func (s *Stream) releaseWithheldOutput() {
	if s.state != stateMigrating {
		return
	}
	s.state = stateStreaming
	for _, output := range s.migration.withheld {
		s.lastProgressAt = time.Now()
		s.forwardOutput(output)
	}
	s.migration.withheld = nil
}
