// Package suspect records the requests that may crash or hang engines, so that one
// request costs the fleet at most two. It has no I/O and reads no clock.
//
// A request that was open during one crash is a suspect. All routers together then
// run one copy of it at a time, its trial. An engine's answer clears it, and a
// second crash quarantines it. Each router has a Table, and applies the updates of all routers.
//
// A stall counts as a crash until its engine recovers, because a long prefill also causes one.
package suspect

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gulmora/gulmora/internal/gen/routerv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

const (
	// RecordLifetime is how long a request stays suspected or quarantined after a crash.
	RecordLifetime = 24 * time.Hour
	// trialLifetime ends the trial of a router that has failed. It exceeds the time in which a worker detects a stall.
	trialLifetime = 10 * time.Second
	recordLimit   = 1 << 14
	successLimit  = 1 << 12
)

// Fingerprint identifies a request to one version.
type Fingerprint uint64

// String returns the form that clients and operators see.
func (f Fingerprint) String() string { return fmt.Sprintf("%016x", uint64(f)) }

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
	// isStalled means that the trial is a copy on the engine that crashIDs[0] has stalled.
	isStalled    bool
	requestID    string
	refusalCount uint64
}

func (r *record) isQuarantined() bool { return r.crashIDs[1] != 0 }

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
	case found.isQuarantined():
		found.refusalCount++
		return Quarantined
	case !holdsTrial && now.Before(found.trialEndsAt):
		return TrialPending
	default:
		found.trialEndsAt, found.isStalled = now.Add(trialLifetime), false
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

// Apply records an observation of any node. A repeated update has no further effect.
func (t *Table) Apply(update *workerv1.SuspectUpdate, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	request, kind := Fingerprint(update.GetFingerprint()), update.GetKind()
	switch found := t.findRecordLocked(request, now); {
	case kind == workerv1.SuspectUpdate_KIND_CRASHED, kind == workerv1.SuspectUpdate_KIND_STALLED && !t.HasSucceeded(request):
		t.recordCrashLocked(found, update, now)
	case found == nil:
	case kind == workerv1.SuspectUpdate_KIND_TRIAL_STARTED:
		found.trialEndsAt, found.isStalled = now.Add(trialLifetime), false
	case kind == workerv1.SuspectUpdate_KIND_TRIAL_ENDED:
		found.trialEndsAt = time.Time{}
	case kind == workerv1.SuspectUpdate_KIND_CLEARED:
		t.records.Remove(request)
	case kind == workerv1.SuspectUpdate_KIND_RECOVERED:
		t.retractCrashLocked(request, found, update.GetCrashId())
	}
}

// recordCrashLocked requires that found is the record for update, or nil.
func (t *Table) recordCrashLocked(found *record, update *workerv1.SuspectUpdate, now time.Time) {
	isStall := update.GetKind() == workerv1.SuspectUpdate_KIND_STALLED
	expiresAt := now.Add(RecordLifetime - time.Duration(update.GetAgeSeconds())*time.Second)
	switch {
	case found == nil:
		added := &record{crashIDs: [2]uint64{update.GetCrashId()}, expiresAt: expiresAt, isStalled: isStall, requestID: update.GetRequestId()}
		if isStall {
			// A client that times out early may have sent another copy, whose engine's stall is not detected yet.
			added.trialEndsAt = now.Add(trialLifetime)
		}
		t.records.Add(Fingerprint(update.GetFingerprint()), added)
	case update.GetCrashId() != found.crashIDs[0]:
		if !found.isQuarantined() && !update.GetWasStreaming() {
			found.crashIDs[1], found.expiresAt = update.GetCrashId(), expiresAt
		}
	case found.isStalled && !isStall:
		// The stalled engine was restarted, and its streams must resume now.
		found.trialEndsAt, found.isStalled = time.Time{}, false
	}
}

func (t *Table) retractCrashLocked(request Fingerprint, found *record, crashID uint64) {
	switch crashID {
	case found.crashIDs[0]:
		found.crashIDs = [2]uint64{found.crashIDs[1]}
	case found.crashIDs[1]:
		found.crashIDs[1] = 0
	}
	if found.crashIDs[0] == 0 {
		t.records.Remove(request)
	}
}

// Clear forgets all crashes of request.
func (t *Table) Clear(request Fingerprint) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.records.Remove(request)
}

func (t *Table) visitQuarantined(now time.Time, visit func(Fingerprint, *record)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, request := range t.records.Keys() {
		if found := t.findRecordLocked(request, now); found != nil && found.isQuarantined() {
			visit(request, found)
		}
	}
}

// CountQuarantined returns the number of requests that Admit refuses.
func (t *Table) CountQuarantined(now time.Time) (requestCount int) {
	t.visitQuarantined(now, func(Fingerprint, *record) { requestCount++ })
	return requestCount
}

// DescribeQuarantined returns the requests that Admit refuses, for an operator.
func (t *Table) DescribeQuarantined(now time.Time) (requests []*routerv1.QuarantinedRequest) {
	t.visitQuarantined(now, func(request Fingerprint, found *record) {
		requests = append(requests, &routerv1.QuarantinedRequest{
			Fingerprint: uint64(request), RequestId: found.requestID, ExpiresAt: timestamppb.New(found.expiresAt), RefusalCount: found.refusalCount,
		})
	})
	return requests
}

// ListQuarantined returns the updates that give another Table this one's quarantined requests.
func (t *Table) ListQuarantined(now time.Time) (updates []*workerv1.SuspectUpdate) {
	t.visitQuarantined(now, func(request Fingerprint, found *record) {
		for _, crashID := range found.crashIDs {
			updates = append(updates, &workerv1.SuspectUpdate{
				Kind: workerv1.SuspectUpdate_KIND_CRASHED, Fingerprint: uint64(request), CrashId: crashID, RequestId: found.requestID,
				AgeSeconds: uint32((RecordLifetime - found.expiresAt.Sub(now)).Seconds()),
			})
		}
	})
	return updates
}
