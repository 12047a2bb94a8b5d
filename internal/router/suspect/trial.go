package suspect

import (
	"math/rand/v2"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

const (
	// ClearingTokenCount tokens past the position of a crash clear a resumed request.
	ClearingTokenCount = core.ClearingTokenCount
	// Progress clears a request of up to maxClearedCrashCount crashes, in up to maxClearedCauseCount of which
	// it was the only likely cause. It could otherwise crash every engine in turn.
	maxClearedCrashCount, maxClearedCauseCount = 5, 2
	// A suspect of one crash waits for isolation for up to firstIsolationTimeout less twice its age at that crash,
	// because an old request is an unlikely cause, and would keep an engine from other suspects for long.
	// A suspect of two waits for up to secondIsolationTimeout. Each then runs beside other suspects.
	firstIsolationTimeout  = 20 * time.Second
	secondIsolationTimeout = 25 * time.Second
)

// Progress is the state of a request at one instant.
type Progress struct {
	Now        time.Time
	Digest     core.Digest
	TokenCount uint32
}

// Publisher sends an update to all other routers, and returns the time within which their concurrent updates arrive.
type Publisher func(*workerv1.SuspectUpdate) (roundTrip time.Duration)

// Trial is one request's part in the protocol. Only the router that has the client
// takes part, so that all sites share one count of crashes. It is not safe for concurrent use.
type Trial struct {
	table       *Table
	publish     Publisher
	requestHash core.RequestHash
	requestID   string
	region      string
	senders     senders
	// isCounted means that the request is part of its senders' shares.
	isCounted bool
	// isRunning means that this is the one copy of the suspect with fingerprint that may run.
	isRunning   bool
	fingerprint Fingerprint
	// announcedAt is when the other routers last learned that the trial runs.
	announcedAt time.Time
	// claimID is 0 unless the request waits until claimEndsAt for other copies' claims to the trial.
	claimID     uint64
	claimEndsAt time.Time
	// crashCount crashes have interrupted the request, most recently at crashTokenCount.
	crashCount      int
	crashTokenCount uint32
	// causeCount is those of which it was the only likely cause.
	causeCount int
}

// NewTrial returns the Trial of request.
func NewTrial(table *Table, publish Publisher, request *workerv1.Request) Trial {
	return Trial{
		table: table, publish: publish, requestHash: core.HashRequest(int32(request.GetEndpoint()), request.GetBody()),
		requestID: request.GetRequestId(), region: request.GetRegion(), senders: newSenders(request),
	}
}

// GetFingerprint identifies the request to the version with digest.
func (t *Trial) GetFingerprint(digest core.Digest) Fingerprint {
	return Fingerprint(t.requestHash.GetFingerprint(digest))
}

// IsRunning reports whether the request is a suspect that may run.
func (t *Trial) IsRunning() bool { return t.isRunning }

// GetEvidence returns the zero value unless the trial is running.
func (t *Trial) GetEvidence(now time.Time) Evidence {
	if !t.isRunning {
		return Evidence{}
	}
	return t.table.GetEvidence(t.fingerprint, now)
}

// HasOnlyStalls reports whether the request of the latest Admit is a suspect without a crash or a confirmed hang.
func (t *Trial) HasOnlyStalls(now time.Time) bool { return t.table.hasOnlyStalls(t.fingerprint, now) }

// GetIsolationTimeout returns how long an attempt must wait for an engine on which a crash can be no other suspect's.
func (e Evidence) GetIsolationTimeout(isResumption bool) time.Duration {
	switch {
	case e.CrashCount >= core.ExclusiveTrialCrashCount:
		return RecordLifetime
	case e.CrashCount > 1:
		return secondIsolationTimeout
	case e.CrashCount == 0 || isResumption:
		return 0
	default:
		return max(firstIsolationTimeout-2*e.CrashAge, 0)
	}
}

// Admit returns the verdict for the next attempt.
func (t *Trial) Admit(progress Progress) Verdict {
	fingerprint := t.GetFingerprint(progress.Digest)
	if fingerprint != t.fingerprint {
		t.End(progress)
	}
	if !t.isCounted {
		t.isCounted = true
		t.table.countRequest(t.senders, progress.Now)
	}
	if progress.TokenCount == 0 && !t.table.hasSucceeded(fingerprint) && t.table.isSenderRefused(t.senders, progress.Digest, progress.Now) {
		return SenderRefused
	}
	verdict := t.table.Admit(fingerprint, t.isRunning, progress.Now)
	if verdict == TrialGranted && !t.isRunning {
		t.claimID = 0
		if progress.TokenCount == 0 { // A resumption does not wait.
			t.claimID = rand.Uint64() | 1
		}
		t.claimEndsAt = progress.Now.Add(t.announceStart(fingerprint, progress))
	}
	t.isRunning, t.fingerprint = verdict == TrialGranted, fingerprint
	switch {
	case !t.isRunning || t.claimID == 0:
	case progress.Now.Before(t.claimEndsAt):
		return TrialPending
	case t.table.hasLowerClaim(fingerprint, t.claimID, progress.Now):
		t.isRunning = false
		return TrialPending
	}
	t.claimID = 0
	return verdict
}

// GetClaimEnd returns when to repeat an Admit that has claimed the trial, or the zero value.
func (t *Trial) GetClaimEnd() time.Time {
	if !t.isRunning || t.claimID == 0 {
		return time.Time{}
	}
	return t.claimEndsAt
}

func (t *Trial) announceStart(fingerprint Fingerprint, progress Progress) (roundTrip time.Duration) {
	t.announcedAt = progress.Now
	update := &workerv1.SuspectUpdate{Kind: workerv1.SuspectUpdate_KIND_TRIAL_STARTED, ClaimId: t.claimID, Senders: t.senders.listFingerprints(progress.Digest)}
	return t.applyUpdate(update, fingerprint, progress.Now)
}

// Renew keeps other copies waiting while the trial runs. The caller repeats it more often than core.SuspectRenewalInterval.
func (t *Trial) Renew(progress Progress) {
	t.RecordProgress(progress)
	if t.isRunning && progress.Now.Sub(t.announcedAt) >= core.SuspectRenewalInterval {
		t.announceStart(t.fingerprint, progress)
	}
}

// RecordCrash applies end, which an engine's death has caused. It returns the zero value if that crash does not count.
func (t *Trial) RecordCrash(progress Progress, end *workerv1.End, hadTokens bool) Evidence {
	t.RecordProgress(progress)
	fingerprint := t.GetFingerprint(progress.Digest)
	if end.GetSuspectedCrashId() == 0 || t.table.tryExcuse(fingerprint, end.GetSuspectedCrashId()) {
		return Evidence{}
	}
	t.crashCount, t.crashTokenCount = t.crashCount+1, progress.TokenCount
	// A worker that reports no age does not compare causes either.
	if !end.GetIsCrashAmbiguous() && end.GetCrashAgeMilliseconds() > 0 {
		t.causeCount++
	}
	// Other routers may not know of the answer, and only a trial outweighs it.
	isAmbiguous := end.GetIsCrashAmbiguous() || !t.isRunning && t.table.hasAnswer(fingerprint)
	// A copy that was already streaming at the first crash is no evidence for a second.
	if !hadTokens || t.isRunning || t.table.GetEvidence(fingerprint, progress.Now).CrashCount == 0 {
		t.applyUpdate(&workerv1.SuspectUpdate{
			Kind: workerv1.SuspectUpdate_KIND_CRASHED, CrashId: end.GetSuspectedCrashId(), Senders: t.senders.listFingerprints(progress.Digest),
			IsCrashAmbiguous: isAmbiguous, CrashAgeMilliseconds: end.GetCrashAgeMilliseconds(),
		}, fingerprint, progress.Now)
	}
	return t.table.GetEvidence(fingerprint, progress.Now)
}

// RecordAnswer clears a request that an engine has completed or rejected.
func (t *Trial) RecordAnswer(progress Progress) {
	if t.crashCount == 0 {
		t.table.RecordSuccess(t.GetFingerprint(progress.Digest))
	}
	t.clearSuspicion(progress)
}

// RecordProgress clears a resumed request that has passed the position of its crash.
func (t *Trial) RecordProgress(progress Progress) {
	mayClear := t.crashCount <= maxClearedCrashCount && t.causeCount <= maxClearedCauseCount
	if t.isRunning && mayClear && t.crashTokenCount > 0 && progress.TokenCount >= t.crashTokenCount+ClearingTokenCount {
		t.clearSuspicion(progress)
	}
}

// End lets another copy of the request run, unless its progress has cleared it.
func (t *Trial) End(progress Progress) {
	t.RecordProgress(progress)
	if t.isRunning {
		t.isRunning = false
		t.applyUpdate(&workerv1.SuspectUpdate{Kind: workerv1.SuspectUpdate_KIND_TRIAL_ENDED}, t.fingerprint, progress.Now)
	}
}

// Abandon ends a request whose attempt has had no token. The trial lasts for its lifetime,
// because the request may have hung its engine, which the worker has yet to detect.
func (t *Trial) Abandon() { t.isRunning = false }

func (t *Trial) clearSuspicion(progress Progress) {
	t.isRunning = false
	if fingerprint := t.GetFingerprint(progress.Digest); t.table.GetEvidence(fingerprint, progress.Now).CrashCount > 0 {
		t.applyUpdate(&workerv1.SuspectUpdate{Kind: workerv1.SuspectUpdate_KIND_CLEARED}, fingerprint, progress.Now)
	}
}

func (t *Trial) applyUpdate(update *workerv1.SuspectUpdate, fingerprint Fingerprint, now time.Time) (roundTrip time.Duration) {
	update.Fingerprint, update.RequestId, update.Region = uint64(fingerprint), t.requestID, t.region
	if retraction := t.table.Apply(update, now); retraction != nil {
		return 0
	}
	return t.publish(update)
}
