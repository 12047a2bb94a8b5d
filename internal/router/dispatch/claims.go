package dispatch

import (
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/router/waitqueue"
)

const (
	// claimInterval is the least time between two claims to a worker, and so the precision of the order between routers.
	claimInterval = 25 * time.Millisecond
	// claimRenewalInterval applies to a claim that has not changed. A worker forgets one after 500 ms.
	claimRenewalInterval = 125 * time.Millisecond
)

// workerClaim is the part of the wait queue that one worker could serve.
type workerClaim struct {
	worker *worker
	demand waitqueue.Demand
}

// claimPublisher tells the workers what this router's queue needs. It belongs to the goroutine of retryQueuedStreams.
type claimPublisher struct {
	slots       *scheduler
	publishedAt time.Time
}

// publishClaims does nothing within claimInterval of its last effect.
func (p *claimPublisher) publishClaims(now time.Time) {
	if now.Sub(p.publishedAt) >= claimInterval {
		p.publishedAt = now
		p.sendChangedClaims(now)
	}
}

func (p *claimPublisher) sendChangedClaims(now time.Time) {
	for _, claim := range p.slots.listClaims() {
		target, demand := claim.worker, claim.demand
		if demand == target.claimedDemand && (demand.RequestCount == 0 || now.Sub(target.claimedAt) < claimRenewalInterval) {
			continue
		}
		target.claimedDemand, target.claimedAt = demand, now
		message := &workerv1.SlotClaim{}
		if demand.RequestCount > 0 {
			message.RequestCount, message.Rank, message.WaitMilliseconds = uint32(demand.RequestCount), uint32(demand.Rank), uint32(now.Sub(demand.StartedAt).Milliseconds())
		}
		target.client.SendClaim(message)
	}
}

func (s *scheduler) listClaims() (claims []workerClaim) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	demands := s.queue.ListDemands()
	for _, listed := range s.workers.members {
		if !listed.status.acceptsClaims() {
			continue
		}
		var total waitqueue.Demand
		for digest, demand := range demands {
			if listed.shouldClaim(digest, demand) {
				total = total.Merge(demand)
			}
		}
		total.RequestCount = min(total.RequestCount, listed.getSlotCount())
		claims = append(claims, workerClaim{listed, total})
	}
	return claims
}

func (s workerStatus) acceptsClaims() bool { return s.GetClusterVersion() >= core.ClusterVersion6 }

// shouldClaim is also true for a worker without a loaded version, so that its slots are divided before the routers see it ready.
func (w *worker) shouldClaim(digest core.Digest, demand waitqueue.Demand) bool {
	isEmpty := len(w.status.readyDigests) == 0 && len(w.status.drainingDigests) == 0
	return w.isReady(digest) || isEmpty || demand.Rank.IsResumption() && w.isDrainingVersion(digest)
}

// hasCredit reports whether the worker lets this router use a slot for request. A leading drain precedes every claim, and a suspect
// makes none because a free slot may not isolate it.
func (w *worker) hasCredit(request *slotRequest) bool {
	return request.precedesQueue || request.needsIsolation || w.client.CountCredit(uint8(request.rank)) > 0
}

// countUsableSlots returns the slots in view for which this router has credit.
func (w *worker) countUsableSlots(view slotView, rank waitqueue.Rank) int {
	return max(min(w.getSlotCount()-w.getOccupiedSlotCount(view), w.client.CountCredit(uint8(rank))), 0)
}
