package dispatch

import (
	"context"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/router/waitqueue"
)

const (
	// claimInterval is the least time between two claims to a worker, and so the best precision of the order between routers.
	claimInterval = 25 * time.Millisecond
	// claimRenewalInterval applies to a claim that has not changed. A worker forgets one after 500 ms.
	claimRenewalInterval = 125 * time.Millisecond
	// A claim that has changed little is replaced after its wait / claimPrecisionDivisor.
	claimPrecisionDivisor = 16
)

// slotClaim is a workerv1.SlotClaim that does not change with time. The zero value needs no renewal.
type slotClaim struct {
	demand         waitqueue.Demand
	expeditesDrain bool
}

func (c slotClaim) encodeClaim(now time.Time) *workerv1.SlotClaim {
	message := &workerv1.SlotClaim{RequestCount: uint32(c.demand.RequestCount), Rank: uint32(c.demand.Rank), ExpeditesDrain: c.expeditesDrain}
	if c.demand.RequestCount > 0 {
		message.WaitMilliseconds = uint32(now.Sub(c.demand.StartedAt).Milliseconds())
	}
	return message
}

// shouldReplace reports whether c must follow previous, which was sent previousAge ago.
func (c slotClaim) shouldReplace(previous slotClaim, previousAge time.Duration, now time.Time) bool {
	count, previousCount := c.demand.RequestCount, previous.demand.RequestCount
	switch {
	case c == previous:
		return c != slotClaim{} && previousAge >= claimRenewalInterval
	case c.expeditesDrain != previous.expeditesDrain || c.demand.Rank != previous.demand.Rank || max(count, previousCount) >= 2*min(count, previousCount):
		return true
	default:
		return previousAge >= min(now.Sub(c.demand.StartedAt)/claimPrecisionDivisor, claimRenewalInterval)
	}
}

// publishClaims tells the workers what the queue and the leading drains of slots need, until ctx ends.
func publishClaims(ctx context.Context, slots *scheduler) {
	for ctx.Err() == nil {
		hasClaims := sendChangedClaims(slots.listClaims(), time.Now())
		_ = backoff.Sleep(ctx, claimInterval)
		if !hasClaims {
			select {
			case <-ctx.Done():
			case <-slots.claimsChanged:
			}
		}
	}
}

func sendChangedClaims(claims map[*worker]slotClaim, now time.Time) (hasClaims bool) {
	for target, claim := range claims {
		hasClaims = hasClaims || claim != slotClaim{}
		if claim.shouldReplace(target.claim, now.Sub(target.claimedAt), now) {
			target.claim, target.claimedAt = claim, now
			target.client.SendClaim(claim.encodeClaim(now))
		}
	}
	return hasClaims
}

// listClaims returns, for each worker that accepts claims, the demand that it could serve.
func (s *scheduler) listClaims() map[*worker]slotClaim {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	claims, demands := make(map[*worker]slotClaim, len(s.workers.members)), s.queue.ListDemands()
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
		for digest, demand := range s.drainDemands {
			if listed.isReady(digest) {
				total = total.Merge(demand)
			}
		}
		total.RequestCount = min(total.RequestCount, listed.getSlotCount())
		claims[listed] = slotClaim{demand: total, expeditesDrain: s.workers.canExpediteDrain(listed)}
	}
	return claims
}

// canExpediteDrain is workerv1.SlotClaim.ExpeditesDrain.
func (p *workerPool) canExpediteDrain(source *worker) bool {
	hasNoTarget := func(digest core.Digest) bool {
		return !slices.ContainsFunc(p.members, func(listed *worker) bool { return listed.isReady(digest) })
	}
	status := source.status
	return p.areDrainsAssigned && len(status.readyDigests) == 0 && len(status.drainingDigests) > 0 && !slices.ContainsFunc(status.drainingDigests, hasNoTarget)
}

// setDrainDemands takes the streams of each version's leading drain that need a target. It divides them among the workers,
// because they hold their slots while they build their reserves.
func (s *scheduler) setDrainDemands(demands map[core.Digest]waitqueue.Demand) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.drainDemands = demands
	for digest, demand := range demands {
		workerCount := max(s.workers.countReadyWorkers(digest), 1)
		demand.RequestCount = (demand.RequestCount + workerCount - 1) / workerCount
		demands[digest] = demand
	}
}

func (p *workerPool) countReadyWorkers(digest core.Digest) (workerCount int) {
	for _, listed := range p.members {
		if listed.isReady(digest) {
			workerCount++
		}
	}
	return workerCount
}

func (s workerStatus) acceptsClaims() bool { return s.GetClusterVersion() >= core.ClusterVersion6 }

// shouldClaim is also true for a worker without a loaded version, so that its slots are divided before the routers see it ready.
func (w *worker) shouldClaim(digest core.Digest, demand waitqueue.Demand) bool {
	isEmpty := len(w.status.readyDigests) == 0 && len(w.status.drainingDigests) == 0
	return w.isReady(digest) || isEmpty || demand.Rank.IsResumption() && w.isDrainingVersion(digest)
}

// hasCredit reports whether the worker lets this router use a slot for request. A suspect
// needs none, and makes no claim, because a free slot may not isolate it. All routers migrate the streams of one worker at the same time.
func (w *worker) hasCredit(request *slotRequest) bool {
	return request.needsIsolation || w.client.CountCredit(uint8(request.rank)) > 0 && (!request.isMigration || w.client.HasBurstCredit())
}

// countUsableSlots returns the slots in view for which this router has credit.
func (w *worker) countUsableSlots(view slotView, rank waitqueue.Rank) int {
	return max(min(w.getSlotCount()-w.getOccupiedSlotCount(view), w.client.CountCredit(uint8(rank))), 0)
}
