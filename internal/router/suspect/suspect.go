// Package suspect records the requests that may crash engines, so that one
// request costs the fleet at most two. It has no I/O and reads no clock.
//
// A request that was open during one crash is a suspect. All routers together then
// run one copy of it at a time, its trial. An engine's answer clears it, and a
// second crash quarantines it. Each router has a Table, and applies the updates of all routers.
package suspect

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

const (
	// RecordLifetime is how long a request stays suspected or quarantined after a crash.
	RecordLifetime = 24 * time.Hour
	// trialLifetime ends the trial of a router that has failed.
	trialLifetime = 10 * time.Second
	recordLimit   = 1 << 14
	successLimit  = 1 << 12
)

// Fingerprint identifies a request to one version.
type Fingerprint uint64

// Verdict says whether a request may go to an engine.
type Verdict int

const (
	// Unsuspected requests are routed normally.
	Unsuspected Verdict = iota
	// TrialGranted means that the caller now runs the request's trial.
	TrialGranted
	// TrialPending means that the request must wait for the end of another copy's trial.
	TrialPending
	// Quarantined requests are refused.
	Quarantined
)

type record struct {
	// crashIDs[1] is 0 until the request is quarantined, and never equals crashIDs[0].
	crashIDs               [2]uint64
	expiresAt, trialEndsAt time.Time
}

// Table is safe for concurrent use.
type Table struct {
	// successes is a direct-mapped cache of the requests that engines have completed.
	successes [successLimit]atomic.Uint64

	mutex   sync.Mutex
	records *simplelru.LRU[Fingerprint, *record]
}

// NewTable returns an empty Table.
func NewTable() *Table {
	records, _ := simplelru.NewLRU[Fingerprint, *record](recordLimit, nil) // Only a size below 1 is an error.
	return &Table{records: records}
}

func (t *Table) findRecordLocked(request Fingerprint, now time.Time) *record {
	found, isFound := t.records.Get(request)
	if !isFound || now.After(found.expiresAt) {
		return nil
	}
	return found
}

// Admit returns the verdict for the next attempt at request. holdsTrial means
// that the caller got TrialGranted for it before.
func (t *Table) Admit(request Fingerprint, holdsTrial bool, now time.Time) Verdict {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch found := t.findRecordLocked(request, now); {
	case found == nil:
		return Unsuspected
	case found.crashIDs[1] != 0:
		return Quarantined
	case !holdsTrial && now.Before(found.trialEndsAt):
		return TrialPending
	default:
		found.trialEndsAt = now.Add(trialLifetime)
		return TrialGranted
	}
}

// CountCrashes returns 0 for an unsuspected request, 1 for a suspect and 2 for a quarantined one.
func (t *Table) CountCrashes(request Fingerprint, now time.Time) int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch found := t.findRecordLocked(request, now); {
	case found == nil:
		return 0
	case found.crashIDs[1] == 0:
		return 1
	default:
		return 2
	}
}

// RecordSuccess notes that one engine served all of request.
func (t *Table) RecordSuccess(request Fingerprint) {
	t.successes[request%successLimit].Store(uint64(request))
}

// HasSucceeded reports whether RecordSuccess was recently called for request. A
// body that many clients send is open during most crashes, and causes none.
func (t *Table) HasSucceeded(request Fingerprint) bool {
	return t.successes[request%successLimit].Load() == uint64(request)
}

// Apply records an observation of this router or another. A repeated update has no further effect.
func (t *Table) Apply(update *workerv1.SuspectUpdate, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	request, kind := Fingerprint(update.GetFingerprint()), update.GetKind()
	expiresAt := now.Add(RecordLifetime - time.Duration(update.GetAgeSeconds())*time.Second)
	switch found := t.findRecordLocked(request, now); {
	case found == nil && kind == workerv1.SuspectUpdate_KIND_CRASHED:
		t.records.Add(request, &record{crashIDs: [2]uint64{update.GetCrashId()}, expiresAt: expiresAt})
	case found == nil:
	case kind == workerv1.SuspectUpdate_KIND_CRASHED && update.GetCrashId() != found.crashIDs[0] && found.crashIDs[1] == 0:
		found.crashIDs[1], found.expiresAt = update.GetCrashId(), expiresAt
	case kind == workerv1.SuspectUpdate_KIND_TRIAL_STARTED:
		found.trialEndsAt = now.Add(trialLifetime)
	case kind == workerv1.SuspectUpdate_KIND_TRIAL_ENDED:
		found.trialEndsAt = time.Time{}
	case kind == workerv1.SuspectUpdate_KIND_CLEARED:
		t.records.Remove(request)
	}
}

// CountQuarantined returns the number of requests that Admit refuses.
func (t *Table) CountQuarantined(now time.Time) (requestCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, found := range t.records.Values() {
		if found.crashIDs[1] != 0 && !now.After(found.expiresAt) {
			requestCount++
		}
	}
	return requestCount
}

// ListQuarantined returns the updates that give another Table this one's quarantined requests.
func (t *Table) ListQuarantined(now time.Time) (updates []*workerv1.SuspectUpdate) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, request := range t.records.Keys() {
		if found := t.findRecordLocked(request, now); found != nil && found.crashIDs[1] != 0 {
			for _, crashID := range found.crashIDs {
				updates = append(updates, &workerv1.SuspectUpdate{
					Kind: workerv1.SuspectUpdate_KIND_CRASHED, Fingerprint: uint64(request), CrashId: crashID,
					AgeSeconds: uint32((RecordLifetime - found.expiresAt.Sub(now)).Seconds()),
				})
			}
		}
	}
	return updates
}
