// Package suspect records the requests that may crash or hang engines, so that one
// request costs the fleet at most two. It has no I/O and reads no clock.
//
// A request that was open during one crash is a suspect. All routers together then
// run one copy of it at a time, its trial. An engine's answer clears it, and a further crash
// that has no other likely cause quarantines it. Each router has a Table, and applies the updates of all routers.
// Bodies that differ count separately, so an API key or a client with several quarantined bodies is refused as a whole.
//
// A stall only delays copies of its requests, because a long prefill also causes one. It expires unless its
// worker renews it, or confirms it as a hang. A crash that no longer counts leaves a tombstone,
// so that a router that has missed the news cannot restore it.
package suspect

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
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
	// stallLifetime ends the stall of a worker that has failed.
	stallLifetime = 10 * time.Second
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
	// TrialPending means that the request must wait for the end of another copy's trial or stall.
	TrialPending
	// Quarantined requests are refused.
	Quarantined
	// SenderRefused means that other bodies of the request's API key or client are quarantined, so it is refused too.
	SenderRefused
)

// tombstone identifies a crash or a stall that does not count against a request.
type tombstone struct {
	request Fingerprint
	crashID uint64
}

// retractedCrash is the value of a tombstone.
type retractedCrash struct {
	// wasQuarantined means that the crash was part of a quarantine, which other routers may still hold.
	wasQuarantined bool
	region         string
}

// Table is safe for concurrent use.
type Table struct {
	mutex sync.Mutex
	// successes is a direct-mapped cache of the requests that engines have completed.
	successes  [successLimit]success
	records    *simplelru.LRU[Fingerprint, *record]
	tombstones *simplelru.LRU[tombstone, retractedCrash]
	// recentQuarantines includes every record that was quarantined within SenderWindow.
	recentQuarantines []*record
	requests          requestCounts
	workerCount       int
}

// NewTable returns an empty Table.
func NewTable() *Table {
	records, _ := simplelru.NewLRU[Fingerprint, *record](recordLimit, nil) // Only a size below 1 is an error.
	tombstones, _ := simplelru.NewLRU[tombstone, retractedCrash](recordLimit, nil)
	return &Table{records: records, tombstones: tombstones}
}

func (t *Table) findRecordLocked(request Fingerprint, now time.Time) *record {
	found, isFound := t.records.Get(request)
	if !isFound {
		return nil
	}
	found.failures = slices.DeleteFunc(found.failures, func(listed failure) bool { return now.After(listed.expiresAt) })
	if len(found.failures) == 0 {
		t.records.Remove(request)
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
	case found.awaitsConfirmation(), !holdsTrial && now.Before(found.trialEndsAt):
		return TrialPending
	default:
		found.trialEndsAt, found.isStalled = now.Add(trialLifetime), false
		return TrialGranted
	}
}

// hasLowerClaim reports whether another copy of request runs its trial instead of the copy with claimID.
func (t *Table) hasLowerClaim(request Fingerprint, claimID uint64, now time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	found := t.findRecordLocked(request, now)
	return found != nil && found.lowestClaimID < claimID
}

func (t *Table) hasOnlyStalls(request Fingerprint, now time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	found := t.findRecordLocked(request, now)
	return found != nil && !slices.ContainsFunc(found.failures, func(listed failure) bool { return listed.isConfirmed })
}

// Evidence summarizes what counts against a request. The zero value is that of an unsuspected one.
type Evidence struct {
	// CrashCount includes stalls.
	CrashCount int
	// CrashAge is the age of the request's attempt at the latest crash.
	CrashAge      time.Duration
	IsQuarantined bool
}

// GetEvidence returns what counts against request.
func (t *Table) GetEvidence(request Fingerprint, now time.Time) Evidence {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	found := t.findRecordLocked(request, now)
	if found == nil {
		return Evidence{}
	}
	return Evidence{CrashCount: len(found.failures), CrashAge: found.failures[len(found.failures)-1].attemptAge, IsQuarantined: found.isQuarantined()}
}

// Apply records an observation of any node. A repeated update has no further effect, except that it renews
// a stall or a trial. If update is a crash that no longer counts, Apply returns the answer for its sender.
func (t *Table) Apply(update *workerv1.SuspectUpdate, now time.Time) (retraction *workerv1.SuspectUpdate) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	request, kind := Fingerprint(update.GetFingerprint()), update.GetKind()
	isStall := kind == workerv1.SuspectUpdate_KIND_STALLED || kind == workerv1.SuspectUpdate_KIND_HUNG
	key := tombstone{request, update.GetCrashId()}
	switch found := t.findRecordLocked(request, now); {
	case kind == workerv1.SuspectUpdate_KIND_CRASHED && t.tombstones.Contains(key):
		return key.encodeRetraction(update.GetRegion())
	case isStall && t.tombstones.Contains(key), kind == workerv1.SuspectUpdate_KIND_STALLED && t.isExcusedLocked(request, key.crashID):
	case kind == workerv1.SuspectUpdate_KIND_HUNG && t.isExcusedLocked(request, key.crashID):
		t.useExcuseLocked(request, key.crashID)
	case isStall, kind == workerv1.SuspectUpdate_KIND_CRASHED:
		t.useExcuseLocked(request, key.crashID)
		t.recordFailureLocked(found, update, now)
	case kind == workerv1.SuspectUpdate_KIND_RECOVERED:
		t.retractLocked(key, found)
	case found == nil:
	case kind == workerv1.SuspectUpdate_KIND_TRIAL_STARTED:
		found.region = cmp.Or(found.region, update.GetRegion())
		found.recordClaim(update.GetClaimId(), now)
		found.recordSenders(update.GetSenders())
	case kind == workerv1.SuspectUpdate_KIND_TRIAL_ENDED:
		found.trialEndsAt, found.claimedAt = time.Time{}, time.Time{}
	case kind == workerv1.SuspectUpdate_KIND_CLEARED:
		t.clearLocked(request, found)
	}
	return nil
}

// recordFailureLocked requires that found is the record for update, or nil.
func (t *Table) recordFailureLocked(found *record, update *workerv1.SuspectUpdate, now time.Time) {
	isCrash, isFirst := update.GetKind() == workerv1.SuspectUpdate_KIND_CRASHED, found == nil
	if isFirst {
		found = &record{isStalled: !isCrash, requestID: update.GetRequestId()}
		if !isCrash {
			// A client that times out early may have sent another copy, whose engine's stall is not detected yet.
			found.trialEndsAt = now.Add(trialLifetime)
		}
		t.records.Add(Fingerprint(update.GetFingerprint()), found)
	}
	found.region = cmp.Or(found.region, update.GetRegion())
	found.recordSenders(update.GetSenders())
	known := found.findFailure(update.GetCrashId())
	if found.isQuarantined() || known == nil && !isFirst && update.GetWasStreaming() {
		return
	}
	if known == nil {
		found.failures = append(found.failures, failure{crashID: update.GetCrashId(), isAmbiguous: true, attemptAge: time.Duration(update.GetCrashAgeMilliseconds()) * time.Millisecond})
		known = &found.failures[len(found.failures)-1]
		known.precedesTrial = !found.hasHadTrial && t.hasAnswerLocked(Fingerprint(update.GetFingerprint()))
	}
	known.isAmbiguous = known.isAmbiguous && update.GetIsCrashAmbiguous() || known.precedesTrial
	switch {
	case known.isConfirmed:
	case update.GetKind() == workerv1.SuspectUpdate_KIND_STALLED:
		known.expiresAt = now.Add(stallLifetime)
	default:
		found.confirmFailure(known, now.Add(RecordLifetime-time.Duration(update.GetAgeSeconds())*time.Second))
	}
	if isCrash && found.isStalled && known == &found.failures[0] {
		// The stalled engine was restarted, and its streams must resume now.
		found.trialEndsAt, found.isStalled = time.Time{}, false
	}
	if found.isQuarantined() {
		t.clearOtherSuspectsLocked(found)
		if !slices.Contains(t.recentQuarantines, found) {
			t.recentQuarantines = append(t.recentQuarantines, found)
		}
	}
}

// clearOtherSuspectsLocked retracts the earlier crashes of cause, which is quarantined, from the requests that were open beside it.
// The latest one stays, so that a request that has caused it after all remains a suspect.
func (t *Table) clearOtherSuspectsLocked(cause *record) {
	for _, request := range t.records.Keys() {
		other, _ := t.records.Peek(request)
		for _, explained := range cause.failures[:len(cause.failures)-1] {
			if other.findFailure(explained.crashID) != nil && !other.isQuarantined() {
				t.retractLocked(tombstone{request, explained.crashID}, other)
			}
		}
	}
}

// retractLocked requires that found is the record for key, or nil.
func (t *Table) retractLocked(key tombstone, found *record) {
	retracted, _ := t.tombstones.Peek(key)
	if found != nil {
		retracted = retractedCrash{retracted.wasQuarantined || found.isQuarantined(), cmp.Or(retracted.region, found.region)}
		found.failures = slices.DeleteFunc(found.failures, func(listed failure) bool { return listed.crashID == key.crashID })
	}
	t.tombstones.Add(key, retracted)
}

func (t *Table) clearLocked(request Fingerprint, found *record) {
	for _, listed := range found.failures {
		t.tombstones.Add(tombstone{request, listed.crashID}, retractedCrash{found.isQuarantined(), found.region})
	}
	found.failures = nil
	t.records.Remove(request)
}

// Clear retracts all crashes of request.
func (t *Table) Clear(request Fingerprint) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if found, isFound := t.records.Peek(request); isFound {
		t.clearLocked(request, found)
	}
}

func (k tombstone) encodeRetraction(region string) *workerv1.SuspectUpdate {
	return &workerv1.SuspectUpdate{Kind: workerv1.SuspectUpdate_KIND_RECOVERED, Fingerprint: uint64(k.request), CrashId: k.crashID, Region: region}
}

// ListUpdates returns ListRetractions and ListQuarantined, for a router that has restarted or was cut off.
func (t *Table) ListUpdates(now time.Time) *workerv1.SuspectUpdates {
	return &workerv1.SuspectUpdates{Updates: append(t.ListRetractions(), t.ListQuarantined(now)...)}
}

// ListRetractions returns the updates that end, in another Table, the quarantines that have ended in this one.
func (t *Table) ListRetractions() (updates []*workerv1.SuspectUpdate) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, key := range t.tombstones.Keys() {
		if retracted, _ := t.tombstones.Peek(key); retracted.wasQuarantined {
			updates = append(updates, key.encodeRetraction(retracted.region))
		}
	}
	return updates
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
			Fingerprint: uint64(request), RequestId: found.requestID, ExpiresAt: timestamppb.New(found.getExpiry()), RefusalCount: found.refusalCount, Region: found.region,
		})
	})
	return requests
}

// ListQuarantined returns the updates that give another Table this one's quarantined requests.
func (t *Table) ListQuarantined(now time.Time) (updates []*workerv1.SuspectUpdate) {
	t.visitQuarantined(now, func(request Fingerprint, found *record) {
		for _, listed := range found.failures {
			if listed.isConfirmed {
				updates = append(updates, &workerv1.SuspectUpdate{
					Kind: workerv1.SuspectUpdate_KIND_CRASHED, Fingerprint: uint64(request), CrashId: listed.crashID, RequestId: found.requestID, Senders: found.senders,
					AgeSeconds: uint32((RecordLifetime - listed.expiresAt.Sub(now)).Seconds()), Region: found.region,
				})
			}
		}
	})
	return updates
}
