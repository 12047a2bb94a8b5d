package worker

import (
	"fmt"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/memorybudget"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/streamlink"
	"github.com/gulmora/gulmora/internal/worker/slotcredit"
)

const (
	// Above scarceSlotCount free slots, a new credit shares the link's next frame.
	scarceSlotCount = 8
	// slotWaitTimeout bounds the wait of a request whose slot another router's has taken. It cannot use another worker meanwhile.
	slotWaitTimeout = 300 * time.Millisecond
	// At most minWaitingLimit requests wait, plus one for each waitingLimitDivisor slots.
	minWaitingLimit, waitingLimitDivisor = 2, 16
)

// admission is a request that has its memory, and no slot yet.
type admission struct {
	streamKey
	request   *workerv1.Request
	candidate *crashCandidate
	memory    memorybudget.Reservation
	// timer is nil unless the request has waited.
	timer *time.Timer
}

// reserveMemory returns the refusal, or nil.
func (a *admission) reserveMemory() *workerv1.End {
	size := units.Bytes(len(a.request.Body) + len(a.request.Checkpoint))
	isReserved := a.memory.TryResize(size)
	if !isReserved {
		return streamlink.NewFailure(workerv1.ErrorCode_ERROR_CODE_NO_MEMORY, fmt.Sprintf("a body of %v exceeds its key's share of request_memory", size))
	}
	return nil
}

// slotDivision is the state with which a streamTable gives each free slot one owner. streamTable.mutex guards it.
type slotDivision struct {
	ledger *slotcredit.Ledger[*streamlink.Session]
	// divisionTimer is nil until the first claim.
	divisionTimer *time.Timer
	// waiting is the requests that were in transit when the last slot was taken, oldest first. They precede every claim.
	waiting []*admission
}

func (t *streamTable) addSession(session *streamlink.Session) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.ledger.AddRouter(session)
	session.SetClaimHandler(func(claim *workerv1.SlotClaim) { t.applyClaim(session, claim) })
}

func (t *streamTable) applyClaim(session *streamlink.Session, claim *workerv1.SlotClaim) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	t.prompts.AddRouter(session)
	t.ledger.SetClaim(session, slotcredit.Claim{
		RequestCount: int(claim.GetRequestCount()), Rank: uint8(min(claim.GetRank(), streamlink.MaxRank)),
		ArrivedAt: now.Add(-time.Duration(claim.GetWaitMilliseconds()) * time.Millisecond),
	}, now)
	if claim.GetExpeditesDrain() {
		t.expediteDrainLocked(now)
	}
	t.divideSlotsLocked(true)
}

// divideSlotsLocked sends each router its credit, if that has changed. The slots of preemptible streams count as free.
func (t *streamTable) divideSlotsLocked(isUrgent bool) {
	now, freeCount := time.Now(), t.slotCount-t.countOccupiedLocked()+t.countPreemptibleLocked()-len(t.waiting)
	isUrgent = isUrgent || freeCount <= scarceSlotCount || t.ledger.HasClaims()
	expiresAt := t.ledger.DivideSlots(freeCount, now, func(session *streamlink.Session, credit streamlink.Credit) {
		session.SendCredit(credit)
		if isUrgent {
			session.Flush()
		}
	})
	switch {
	case expiresAt.IsZero():
	case t.divisionTimer == nil:
		t.divisionTimer = time.AfterFunc(expiresAt.Sub(now), t.divideSlots)
	default:
		t.divisionTimer.Reset(expiresAt.Sub(now))
	}
}

func (t *streamTable) divideSlots() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.divideSlotsLocked(true)
}

// mayWaitLocked is false for a router that sends no claims, because all of those send a request for each freed slot.
func (t *streamTable) mayWaitLocked(pending *admission) bool {
	return pending.session.HasReceivedClaim() && core.Priority(pending.request.Priority) > core.PriorityLow && !pending.candidate.isTrial() &&
		len(t.waiting) < minWaitingLimit+t.slotCount/waitingLimitDivisor
}

func (t *streamTable) waitForSlotLocked(pending *admission) {
	t.metrics.slotWaits.Inc()
	t.waiting = append(t.waiting, pending)
	pending.timer = time.AfterFunc(slotWaitTimeout, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.startWaitingLocked()
		if t.removeWaitingLocked(pending.streamKey) != nil {
			t.refuseLocked(pending, t.newCapacityRefusal())
		}
	})
	t.publishLoadLocked()
}

func (t *streamTable) newCapacityRefusal() *workerv1.End {
	return streamlink.NewFailure(workerv1.ErrorCode_ERROR_CODE_NO_CAPACITY, fmt.Sprintf("all %d slots are in use", t.slotCount))
}

func (t *streamTable) isWaitingLocked(key streamKey) bool {
	return slices.ContainsFunc(t.waiting, func(listed *admission) bool { return listed.streamKey == key })
}

// removeWaitingLocked returns nil if no request of key waits.
func (t *streamTable) removeWaitingLocked(key streamKey) *admission {
	index := slices.IndexFunc(t.waiting, func(listed *admission) bool { return listed.streamKey == key })
	if index < 0 {
		return nil
	}
	removed := t.waiting[index]
	t.waiting = slices.Delete(t.waiting, index, index+1)
	removed.timer.Stop()
	return removed
}

func (t *streamTable) cancelWaitingLocked(key streamKey) {
	if canceled := t.removeWaitingLocked(key); canceled != nil {
		canceled.memory.Release()
		t.metrics.countStream(nil)
		t.divideSlotsLocked(true)
	}
}

func (t *streamTable) canStartWaitingLocked() bool {
	return len(t.waiting) > 0 && t.hasSlotLocked(t.waiting[0].request)
}

// startWaiting needs a goroutine of its own, because an engine that ends a stream may hold the lock that StartStream takes.
func (t *streamTable) startWaiting() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.startWaitingLocked()
}

func (t *streamTable) startWaitingLocked() {
	for t.canStartWaitingLocked() {
		first := t.removeWaitingLocked(t.waiting[0].streamKey)
		first.candidate.startedAt = time.Now()
		if instance, refusal := t.selectInstanceLocked(first); refusal != nil {
			t.refuseLocked(first, refusal)
		} else {
			t.openStreamLocked(first, instance)
		}
	}
}
