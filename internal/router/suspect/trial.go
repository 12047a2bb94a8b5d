package suspect

import (
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

const (
	// A request that had no token when its engine crashed, at most immediateCrashAge
	// after it arrived, is the likeliest cause. Its trial needs isolation.
	immediateCrashAge = time.Second
	// ClearingTokenCount tokens past the position of a crash clear a resumed request.
	ClearingTokenCount = 16
)

// Progress is the state of a request at one instant.
type Progress struct {
	Now        time.Time
	Digest     core.Digest
	TokenCount uint32
}

// Crash describes the end of an attempt whose engine has died.
type Crash struct {
	// ID is 0 if the worker has ruled the request out as the cause.
	ID        uint64
	HadTokens bool
	// AttemptAge matters only without tokens.
	AttemptAge time.Duration
}

type crashKind uint8

const (
	crashNone crashKind = iota
	// crashImmediate followed the request's arrival within immediateCrashAge.
	crashImmediate
	crashLater
)

// Trial is one request's part in the protocol. Only the router that has the client
// takes part, so that all sites share one count of crashes. It is not safe for concurrent use.
type Trial struct {
	table       *Table
	publish     func(*workerv1.SuspectUpdate)
	requestHash core.RequestHash
	requestID   string
	// isRunning means that this is the one copy of the suspect with fingerprint that may run.
	isRunning   bool
	fingerprint Fingerprint
	// crash is the latest crash that interrupted the request.
	crash           crashKind
	crashTokenCount uint32
}

// NewTrial returns the Trial of request. publish sends an update to all other routers.
func NewTrial(table *Table, publish func(*workerv1.SuspectUpdate), request *workerv1.Request) Trial {
	return Trial{table: table, publish: publish, requestHash: core.HashRequest(int32(request.GetEndpoint()), request.GetBody()), requestID: request.GetRequestId()}
}

// GetFingerprint identifies the request to the version with digest.
func (t *Trial) GetFingerprint(digest core.Digest) Fingerprint {
	return Fingerprint(t.requestHash.GetFingerprint(digest))
}

// IsRunning reports whether the request is a suspect that may run.
func (t *Trial) IsRunning() bool { return t.isRunning }

// NeedsIsolation reports whether the next attempt must start on its engine alone.
func (t *Trial) NeedsIsolation() bool { return t.isRunning && t.crash != crashLater }

// Admit returns the verdict for the next attempt.
func (t *Trial) Admit(progress Progress) Verdict {
	fingerprint := t.GetFingerprint(progress.Digest)
	if fingerprint != t.fingerprint {
		t.End(progress)
	}
	verdict := t.table.Admit(fingerprint, t.isRunning, progress.Now)
	if verdict == TrialGranted && !t.isRunning {
		t.applyUpdate(workerv1.SuspectUpdate_KIND_TRIAL_STARTED, fingerprint, 0, progress.Now)
	}
	t.isRunning, t.fingerprint = verdict == TrialGranted, fingerprint
	return verdict
}

// RecordCrash returns the number of crashes that count against the request: 0 if this one does not.
func (t *Trial) RecordCrash(progress Progress, crash Crash) (crashCount int) {
	t.RecordProgress(progress)
	fingerprint := t.GetFingerprint(progress.Digest)
	if crash.ID == 0 || t.table.HasSucceeded(fingerprint) {
		return 0
	}
	t.crash, t.crashTokenCount = crashLater, progress.TokenCount
	if !crash.HadTokens && crash.AttemptAge <= immediateCrashAge {
		t.crash = crashImmediate
	}
	// A copy that was already streaming at the first crash is no evidence for a second.
	if !crash.HadTokens || t.isRunning || t.table.CountCrashes(fingerprint, progress.Now) == 0 {
		t.applyUpdate(workerv1.SuspectUpdate_KIND_CRASHED, fingerprint, crash.ID, progress.Now)
	}
	return t.table.CountCrashes(fingerprint, progress.Now)
}

// RecordAnswer clears a request that an engine has completed or rejected.
func (t *Trial) RecordAnswer(progress Progress) {
	if t.crash == crashNone {
		t.table.RecordSuccess(t.GetFingerprint(progress.Digest))
	}
	t.clearSuspicion(progress)
}

// RecordProgress clears a resumed request that has passed the position of its crash.
func (t *Trial) RecordProgress(progress Progress) {
	if t.isRunning && t.crashTokenCount > 0 && progress.TokenCount >= t.crashTokenCount+ClearingTokenCount {
		t.clearSuspicion(progress)
	}
}

// End lets another copy of the request run, unless its progress has cleared it.
func (t *Trial) End(progress Progress) {
	t.RecordProgress(progress)
	if t.isRunning {
		t.isRunning = false
		t.applyUpdate(workerv1.SuspectUpdate_KIND_TRIAL_ENDED, t.fingerprint, 0, progress.Now)
	}
}

// Abandon ends a request whose attempt has had no token. The trial lasts for its lifetime,
// because the request may have hung its engine, which the worker has yet to detect.
func (t *Trial) Abandon() { t.isRunning = false }

func (t *Trial) clearSuspicion(progress Progress) {
	t.isRunning = false
	if fingerprint := t.GetFingerprint(progress.Digest); t.table.CountCrashes(fingerprint, progress.Now) > 0 {
		t.applyUpdate(workerv1.SuspectUpdate_KIND_CLEARED, fingerprint, 0, progress.Now)
	}
}

func (t *Trial) applyUpdate(kind workerv1.SuspectUpdate_Kind, fingerprint Fingerprint, crashID uint64, now time.Time) {
	update := &workerv1.SuspectUpdate{Kind: kind, Fingerprint: uint64(fingerprint), CrashId: crashID, RequestId: t.requestID}
	t.table.Apply(update, now)
	t.publish(update)
}
