package dispatch

import (
	"encoding/binary"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/router/suspect"
)

const (
	// A request that had no token when its engine crashed, at most immediateCrashAge
	// after it arrived, is the likeliest cause. Its trial needs isolation.
	immediateCrashAge = time.Second
	// isolationRetryInterval is the least time between two such requests to one upstream.
	isolationRetryInterval = 50 * time.Millisecond
	// trialWaitTimeout bounds a suspect's wait for isolation, or for another copy's trial.
	trialWaitTimeout = 30 * time.Second
	// clearingTokenCount tokens past the position of a crash clear a resumed request.
	clearingTokenCount = 16
	// relayWorkerCount workers pass each update to the site's other routers.
	relayWorkerCount = 3
	// announcementMargin is added to the longest round trip to a peer, to give the
	// time within which every router has an update.
	announcementMargin = 100 * time.Millisecond
)

// trial is a stream's part in package suspect's protocol. Only the router that has
// the client takes part, so that all sites share one count of crashes.
type trial struct {
	requestHash uint64
	// isRunning means that this stream is the one copy of the suspect with fingerprint that may run.
	isRunning   bool
	fingerprint suspect.Fingerprint
	// crash is the latest crash that interrupted this stream.
	crash           crashKind
	crashTokenCount uint32
}

type crashKind uint8

const (
	crashNone crashKind = iota
	// crashImmediate followed the request's arrival within immediateCrashAge.
	crashImmediate
	crashLater
)

func hashRequest(request *workerv1.Request) uint64 {
	return xxhash.Sum64(request.GetBody()) + uint64(request.GetEndpoint())
}

// getFingerprint includes the version, so that a rollback or a fix ends a quarantine.
func (s *Stream) getFingerprint() suspect.Fingerprint {
	return suspect.Fingerprint(s.trial.requestHash ^ binary.LittleEndian.Uint64(s.label.Digest[:]))
}

// checkSuspicion reports whether the stream may start an attempt. If not, it has
// queued or failed the stream.
func (s *Stream) checkSuspicion() (mayRun bool) {
	if s.isFromPeer {
		return true
	}
	fingerprint := s.getFingerprint()
	if fingerprint != s.trial.fingerprint {
		s.endTrial()
	}
	verdict := s.dispatcher.suspects.Admit(fingerprint, s.trial.isRunning, time.Now())
	if verdict == suspect.TrialGranted && !s.trial.isRunning {
		s.dispatcher.publishSuspect(workerv1.SuspectUpdate_KIND_TRIAL_STARTED, fingerprint, 0)
	}
	s.trial.isRunning, s.trial.fingerprint = verdict == suspect.TrialGranted, fingerprint
	s.request.NeedsIsolation = s.trial.isRunning && s.trial.crash != crashLater
	if deadline := s.search.startedAt.Add(trialWaitTimeout); verdict != suspect.Unsuspected && deadline.After(s.search.deadline) {
		s.search.deadline = deadline
	}
	switch verdict {
	case suspect.Quarantined:
		s.fail(failureQuarantined)
	case suspect.TrialPending:
		s.waitInQueue(queueKey{reason: waitForTrial, suspect: fingerprint})
	default:
		return true
	}
	return false
}

// handleCrash applies the End of an attempt on source whose engine has died.
func (s *Stream) handleCrash(source *upstream, end *workerv1.End, hadTokens bool) {
	s.checkTrialProgress()
	suspects, fingerprint := s.dispatcher.suspects, s.getFingerprint()
	if end.GetSuspectedCrashId() != 0 && s.isFromPeer {
		s.failWithEnd(newEngineFailure(end), end)
		return
	}
	if end.GetSuspectedCrashId() == 0 || suspects.HasSucceeded(fingerprint) {
		s.retryAfterFailure(source, retryEngineCrashed)
		return
	}
	s.trial.crash, s.trial.crashTokenCount = crashLater, s.tokenCount
	if !hadTokens && time.Since(s.lastProgressAt) <= immediateCrashAge {
		s.trial.crash = crashImmediate
	}
	// A copy that was already streaming at the first crash is no evidence for a second.
	if !hadTokens || s.trial.isRunning || suspects.CountCrashes(fingerprint, time.Now()) == 0 {
		s.dispatcher.publishSuspect(workerv1.SuspectUpdate_KIND_CRASHED, fingerprint, end.GetSuspectedCrashId())
	}
	switch {
	case suspects.CountCrashes(fingerprint, time.Now()) > 1:
		s.failAfterAnnouncement(failureQuarantined)
	case s.phase == phaseUnresumable:
		s.failAfterAnnouncement(s.newUnresumableFailure())
	default:
		s.retryAfterFailure(source, retryEngineCrashed)
	}
}

// failAfterAnnouncement delays failure, so that the client's next request cannot
// reach another router before the latest update does.
func (s *Stream) failAfterAnnouncement(failure *Failure) {
	s.dispatcher.mutex.Lock()
	defer s.dispatcher.mutex.Unlock()
	var longestRoundTrip time.Duration
	for _, connected := range s.dispatcher.peers {
		longestRoundTrip = max(longestRoundTrip, connected.links[0].roundTrip)
	}
	time.AfterFunc(longestRoundTrip+announcementMargin, func() { s.abort(failure) })
}

// recordAnswer clears a request that an engine has completed or rejected.
func (s *Stream) recordAnswer() {
	if s.isFromPeer {
		return
	}
	if s.trial.crash == crashNone {
		s.dispatcher.suspects.RecordSuccess(s.getFingerprint())
	}
	s.clearSuspicion()
}

// checkTrialProgress clears a resumed request that has passed the position of its crash.
func (s *Stream) checkTrialProgress() {
	if s.trial.isRunning && s.trial.crashTokenCount > 0 && s.tokenCount >= s.trial.crashTokenCount+clearingTokenCount {
		s.clearSuspicion()
	}
}

func (s *Stream) clearSuspicion() {
	s.trial.isRunning = false
	if fingerprint := s.getFingerprint(); s.dispatcher.suspects.CountCrashes(fingerprint, time.Now()) > 0 {
		s.dispatcher.publishSuspect(workerv1.SuspectUpdate_KIND_CLEARED, fingerprint, 0)
	}
}

func (s *Stream) endTrial() {
	if s.checkTrialProgress(); s.trial.isRunning {
		s.trial.isRunning = false
		s.dispatcher.publishSuspect(workerv1.SuspectUpdate_KIND_TRIAL_ENDED, s.trial.fingerprint, 0)
	}
}

// publishSuspect applies an update, and sends it to all other routers.
func (d *Dispatcher) publishSuspect(kind workerv1.SuspectUpdate_Kind, fingerprint suspect.Fingerprint, crashID uint64) {
	updates := &workerv1.SuspectUpdates{Updates: []*workerv1.SuspectUpdate{{Kind: kind, Fingerprint: uint64(fingerprint), CrashId: crashID}}}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.applySuspects(updates)
	for _, listed := range d.peers {
		listed.links[0].client.SendSuspects(updates)
	}
	now, relayCount := time.Now(), 0
	for _, connected := range d.workers {
		if relayCount < relayWorkerCount && !connected.client.IsSilent(now, connected.getSuspicionTimeout()) {
			relayCount++
			connected.client.SendSuspects(updates)
		}
	}
}

func (d *Dispatcher) applySuspects(updates *workerv1.SuspectUpdates) {
	for _, update := range updates.GetUpdates() {
		d.suspects.Apply(update, time.Now())
	}
}

// HandleSuspects implements streamlink.Receiver.
func (u *upstream) HandleSuspects(updates *workerv1.SuspectUpdates) {
	u.dispatcher.applySuspects(updates)
}

// sendQuarantined is the first update on a link. It informs a router that has restarted, and subscribes to a worker's relay.
func (u *upstream) sendQuarantined() {
	u.client.SendSuspects(&workerv1.SuspectUpdates{Updates: u.dispatcher.suspects.ListQuarantined(time.Now())})
}
