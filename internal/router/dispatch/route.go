package dispatch

import (
	"errors"
	"math"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/lease"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/router/retry"
	"github.com/gulmora/gulmora/internal/router/spill"
	"github.com/gulmora/gulmora/internal/router/suspect"
	"github.com/gulmora/gulmora/internal/router/waitqueue"
)

// trialWaitTimeout bounds a suspect's wait for isolation, or for another copy's trial. It does not run
// while only stalls count against the body: a full KV cache causes those, and they end or are confirmed.
const trialWaitTimeout = 30 * time.Second

// retryState is the state of a stream's search for an upstream that serves it. A token resets it.
type retryState struct {
	budget retry.Budget
	// pausedAt is when admission was found paused, or zero if the latest admission was not, or has led to an attempt.
	pausedAt time.Time
	// excluded is the upstreams that were tried since the stream last waited.
	excluded        []*upstream
	hasFailedAtPeer bool
	peerRefusedAt   time.Time
	// isolationEndsAt is when a suspect stops waiting for isolation.
	isolationEndsAt time.Time
	// avoidsDraining means that the stream was evicted from a draining worker.
	avoidsDraining bool
	// isPeerMigration and ingressWait are the is_migration and queued_milliseconds of a peer's request.
	isPeerMigration bool
	ingressWait     time.Duration
	// engineError is nil unless a running engine has failed an attempt.
	engineError *engineError
}

// engineError is a response that the client gets if no other engine can be asked.
type engineError struct {
	end *workerv1.End
	// label and needsHold are those of its attempt. A later admission may have replaced the stream's.
	label     Label
	needsHold bool
}

// route starts an attempt, queues the stream, or fails it.
//
// A stream that is not pinned is admitted again for each attempt, because the client
// has seen nothing of the earlier admission. Resumption is not admission: a
// pinned stream keeps its label and needs no lease.
func (s *Stream) route() {
	now := time.Now()
	s.retry.budget.RaiseTimeout(now, s.getSlotTimeout(now))
	isAdmitted := s.admit(now)
	if !isAdmitted {
		return
	}
	mayRun := s.checkSuspicion(now)
	if !mayRun {
		return
	}
	key := s.getSlotQueue()
	key = s.startAttempt(key, now)
	switch {
	case s.state == stateStarting:
		s.retry.pausedAt = time.Time{}
		return
	case s.retry.engineError != nil && s.retry.engineError.end.GetStatus() != 0:
		s.forwardEngineError(s.retry.engineError)
	case s.isPaused():
		s.waitForActivation()
	case s.isFromPeer && s.retry.ingressWait == 0:
		// The ingress router has other sites to try, and its own queue.
		s.fail(failureNoCapacity)
	default:
		s.waitInQueue(key, now)
	}
	s.retry.excluded = nil
}

func (s *Stream) forwardEngineError(earlier *engineError) {
	s.services.scheduler.dequeue(&s.queueEntry)
	s.response.label, s.needsHold, earlier.end.NeedsRetry = earlier.label, earlier.needsHold, s.isFromPeer
	s.forwardEnd(earlier.end)
}

func (s *Stream) getSlotTimeout(now time.Time) time.Duration {
	switch resumeTimeout := s.services.config.ResumeTimeout; {
	case s.retry.ingressWait > 0:
		return spill.TransferTimeout
	case isLowPriority(s.request) && s.response.isPinned(): // A rollout extends no wait of low priority.
		return resumeTimeout
	case isLowPriority(s.request):
		return s.services.config.QueueTimeout
	case s.response.isPinned() && s.retry.hasFailedAtPeer && s.services.scheduler.hasLocalVersion(s.getDigest()):
		// The stream spilled because this site is full, and gets its next free slot.
		return max(s.services.scheduler.getQueueTimeout(now), resumeTimeout, s.services.config.TokenTimeout)
	case s.response.isPinned():
		return max(s.services.scheduler.getResumptionTimeout(s.getDigest(), s.getRegion(), now), resumeTimeout)
	case s.retry.budget.HasFailed():
		return max(s.services.scheduler.getQueueTimeout(now), resumeTimeout)
	default:
		return s.services.scheduler.getQueueTimeout(now)
	}
}

// admit labels a stream that is not pinned. If it returns false, it has queued or
// failed the stream.
func (s *Stream) admit(now time.Time) (isAdmitted bool) {
	if s.isPaused() {
		// The lease bounds a pause, which therefore costs no budget.
		s.retry.budget.Postpone(now.Sub(s.retry.pausedAt))
		s.retry.pausedAt = time.Time{}
	}
	if s.response.isPinned() {
		return true
	}
	admission, err := s.services.lease.Admit(s.getCohort())
	minEpoch := core.Epoch(s.request.GetMinEpoch())
	if errors.Is(err, lease.ErrPaused) {
		// A request that starts now has its first token at the activation, and uses the new version's workers half a second sooner.
		// A retry waits, because it may need another site.
		if s.retry.pausedAt = now; !admission.IsHeld || admission.Epoch < minEpoch || s.retry.budget.HasFailed() {
			s.waitForActivation()
			return false
		}
		err = nil
	}
	switch {
	case errors.Is(err, lease.ErrNoEpoch) && !s.retry.budget.HasExpired(now):
		// The operator can learn of the first epoch before this router does.
		s.waitInQueue(waitqueue.Key{Reason: waitqueue.FirstEpoch}, now)
	case err != nil:
		s.fail(convertLeaseError(err))
	case admission.Epoch < minEpoch:
		// The message omits admission.Epoch, which may still be held.
		s.fail(newFailure(CodeEpochNotReached, "the current epoch is below the requested minimum of %d", minEpoch))
	default:
		s.response.label = Label{Epoch: admission.Epoch, Version: admission.Version, Digest: admission.Digest, Site: s.services.site}
		s.needsHold = admission.IsHeld
		return true
	}
	return false
}

func (s *Stream) isPaused() bool { return !s.retry.pausedAt.IsZero() }

func (s *Stream) waitForActivation() {
	s.loadEntry.SetVersion(core.Digest{})
	position := waitqueue.Position{Key: s.getCutoverQueue(), StartedAt: s.retry.budget.GetStartTime(), PromptSize: openaiwire.GetPromptSize(s.request)}
	s.services.scheduler.enqueue(s, &s.queueEntry, position)
}

// restartWithdrawn discards an attempt that began during a pause, with any held response, and admits the stream again.
func (s *Stream) restartWithdrawn() {
	s.attempt.sample.End(controlv1.AttemptOutcome_ATTEMPT_OUTCOME_UNSPECIFIED)
	s.attempt.cancel()
	s.response.discardHold()
	s.state, s.firstTokenAt, s.retry = stateRouting, time.Time{}, retryState{}
	s.route()
}

func convertLeaseError(err error) *Failure {
	if errors.Is(err, lease.ErrNoEpoch) {
		return &Failure{CodeNoVersion, err.Error()}
	}
	return &Failure{CodeNoLease, err.Error()}
}

// checkSuspicion reports whether the stream may start an attempt. If not, it has
// queued or failed the stream.
func (s *Stream) checkSuspicion(now time.Time) (mayRun bool) {
	if s.isFromPeer {
		return true
	}
	verdict := s.trial.Admit(s.getProgress(now))
	evidence := s.trial.GetEvidence(now)
	s.request.CrashCount, s.request.CrashAgeMilliseconds = uint32(evidence.CrashCount), uint32(evidence.CrashAge.Milliseconds())
	s.retry.isolationEndsAt = now.Add(evidence.GetIsolationTimeout(s.response.isPinned()) - s.retry.budget.GetWaitDuration(now))
	s.request.NeedsIsolation = now.Before(s.retry.isolationEndsAt)
	if verdict == suspect.TrialPending && s.trial.HasOnlyStalls(now) {
		s.retry.budget.Renew(now)
	}
	if verdict != suspect.Unsuspected {
		s.retry.budget.RaiseTimeout(now, trialWaitTimeout)
	}
	switch verdict {
	case suspect.Quarantined:
		s.fail(newQuarantineFailure(s.trial.GetFingerprint(s.getDigest())))
	case suspect.SenderRefused:
		s.fail(failureSenderRefused)
	case suspect.TrialPending:
		s.waitInQueue(waitqueue.Key{Reason: waitqueue.Trial, Suspect: s.trial.GetFingerprint(s.getDigest())}, now)
	default:
		return true
	}
	return false
}

func (s *Stream) getCutoverQueue() waitqueue.Key {
	return waitqueue.Key{Reason: waitqueue.Cutover, Cohort: s.getCohort()}
}

func (s *Stream) getSlotQueue() waitqueue.Key {
	key := waitqueue.Key{Reason: waitqueue.Capacity, Priority: core.Priority(s.request.GetPriority()), Digest: s.getDigest(), IsRegional: s.getRegion() != ""}
	switch {
	case s.request.GetNeedsIsolation():
		key.Reason = waitqueue.Isolation
	case s.response.isPinned():
		key.Reason = waitqueue.Resumption
	case s.retry.budget.HasFailed():
		key.Reason = waitqueue.Retry
	}
	return key
}

func (s *Stream) getQueuePosition(key waitqueue.Key) waitqueue.Position {
	position := waitqueue.Position{Key: key, StartedAt: s.retry.budget.GetStartTime().Add(-s.retry.ingressWait), Deadline: s.retry.budget.GetDeadline()}
	position.PromptSize = openaiwire.GetPromptSize(s.request)
	if endsAt := s.retry.isolationEndsAt; key.Reason == waitqueue.Isolation && !s.isFromPeer && endsAt.Before(position.Deadline) {
		// The youngest request at a crash, which is its likeliest cause, waits longest and goes first.
		position.StartedAt, position.Deadline = position.StartedAt.Add(time.Duration(s.request.GetCrashAgeMilliseconds())*time.Millisecond), endsAt
	}
	if endsAt := s.trial.GetClaimEnd(); !endsAt.IsZero() {
		position.Deadline = endsAt
	}
	return position
}

// waitInQueue fails the stream instead if its budget has expired or the queue refuses it.
func (s *Stream) waitInQueue(key waitqueue.Key, now time.Time) {
	if s.retry.budget.HasExpired(now) {
		s.failWithoutSlot()
		return
	}
	if !s.response.isPinned() {
		s.loadEntry.SetVersion(core.Digest{})
	}
	isQueued := s.services.scheduler.enqueue(s, &s.queueEntry, s.getQueuePosition(key))
	if !isQueued {
		s.failWithoutSlot()
	}
}

func (s *Stream) failWithoutSlot() { s.fail(restrictFailure(s.getSlotFailure(), s.getRegion())) }

// startAttempt leaves stateRouting if an upstream has a free slot, and no stream in the queue for key is older.
// Otherwise it returns what the stream must wait for.
func (s *Stream) startAttempt(key waitqueue.Key, now time.Time) (awaited waitqueue.Key) {
	for {
		request := s.newSlotRequest(now)
		assigned := s.services.scheduler.assignSlot(request, &s.queueEntry, s.getQueuePosition(key))
		if assigned.upstream == nil {
			if request.lacksMemory {
				key.Reason, key.KeyHash = waitqueue.Memory, request.keyHash
			}
			return key
		}
		tried := assigned.upstream
		err := s.sendRequest(&assigned, nil, false)
		if err == nil {
			s.state, s.attempt, s.backlog, s.lastProgressAt = stateStarting, assigned, request.backlog, time.Now()
			s.loadEntry.SetVersion(s.getDigest())
			if s.cachedSize = request.cachedSize; s.cachedSize > 0 {
				s.services.metrics.affinityMatches.Inc()
			}
			if !s.response.isPinned() {
				s.response.label.Worker = tried.member.Name
			}
			s.attempt.startSample(s.services.recorder, s.response.label, s.request)
			return key
		}
		s.retry.excluded = append(s.retry.excluded, tried)
	}
}

func (s *Stream) newSlotRequest(now time.Time) *slotRequest {
	request := &slotRequest{
		stream: s, now: now, digest: s.getDigest(), byteCount: len(s.request.GetBody()),
		promptHash: s.request.GetPromptHash(), blockHashes: s.request.GetBlockHashes(), promptSize: s.countPrefillBytes(),
		needsIsolation: s.request.GetNeedsIsolation(), mayUsePeer: !s.isFromPeer || s.mayRelay, mayUseRelay: !s.isFromPeer, isRetry: s.retry.budget.HasFailed(),
		hasFailedAtPeer: s.retry.hasFailedAtPeer, avoidsDraining: s.retry.avoidsDraining, excluded: s.retry.excluded, maxRoundTrip: math.MaxInt64,
		keyHash: s.request.GetKeyHash(), rank: s.getSlotQueue().GetRank(), peerRefusedAt: s.retry.peerRefusedAt, region: s.getRegion(), isPaused: s.isPaused(),
	}
	switch {
	case isLowPriority(s.request):
		request.purpose = spill.PurposeLowPriority
	case s.response.isPinned():
		request.purpose = spill.PurposeResumption
	case s.queueEntry.IsQueued() || len(s.retry.excluded) > 0:
		// A refusal must come back before the deadline, except from the first attempt.
		request.maxRoundTrip = s.retry.budget.GetDeadline().Sub(now)
	}
	if s.retry.isPeerMigration {
		request.isPeerMigration = true
		request.setMigration(false, request.excluded, getPeerMigrationBacklog(len(s.services.scheduler.getDesiredState().GetAssignments()) > 0))
	}
	if s.request.GetIsStreamed() {
		request.prefillByteCount = request.promptSize
	}
	// A drain preempts low priority.
	if request.purpose == spill.PurposeStart {
		request.isUnmovable = s.isUnmovable()
		request.mayBeUnmovable = s.request.GetIsStreamed() && !request.isUnmovable && !request.needsIsolation
	}
	return request
}

// sendRequest starts assigned, an attempt that has a slot, after the response and reserve. If it fails, it releases assigned.
func (s *Stream) sendRequest(assigned *attempt, reserve []openaiwire.Output, isMigration bool) error {
	request, target, label, isPinned := s.request, assigned.upstream, &s.response.label, s.response.isPinned()
	request.Epoch, request.Digest = uint64(label.Epoch), label.Digest[:]
	if target.isPeer() && !isPinned {
		// The peer admits the stream, holds its first token, and sends its label.
		request.Epoch, request.Digest = 0, nil
	}
	request.IsResumption, request.ResumeTokenCount, request.Checkpoint = isPinned, s.response.tokenCount, s.response.encodeCheckpoint()
	for _, output := range reserve {
		if output.Kind == openaiwire.OutputText {
			request.ResumeTokenCount, request.Checkpoint = request.ResumeTokenCount+uint32(output.TokenCount), append(request.Checkpoint, output.Data...)
		}
	}
	request.IsMigration, request.OnlyIfResumable, request.MayRelay, request.QueuedMilliseconds = isMigration || s.retry.isPeerMigration, assigned.onlyIfResumable, assigned.isRelayed, 0
	if isMigration {
		request.NeedsIsolation, request.CrashCount = false, 0
	}
	if assigned.isTransfer {
		request.QueuedMilliseconds = uint32(time.Since(s.retry.budget.GetStartTime()).Milliseconds())
	}
	request.KeepsQueuePosition = s.retry.budget.IsHalfSpent() || s.isFromPeer && request.GetKeepsQueuePosition()
	request.OutputWindow = s.getOutputWindow(target)
	assigned.hasWindow = request.OutputWindow > 0
	s.services.metrics.countAttempt(target.isPeer(), isPinned)
	request.NeedsRelayNotice = assigned.isRelayed
	s.recordAttempt(target.member, isMigration)
	err := target.startRequest(assigned, request)
	request.Checkpoint = nil
	if err != nil {
		assigned.release()
	}
	return err
}
