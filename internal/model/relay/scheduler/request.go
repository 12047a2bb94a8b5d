package scheduler

import (
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
)

const (
	// minimumRequestTimeout is the shortest time after which a request is late.
	minimumRequestTimeout = 400 * time.Millisecond
	// lateFactor scales the request timeout with the source's latency. Once no block
	// is left to request, endgameLateFactor scales it with the latency of all sources.
	lateFactor        = 8
	endgameLateFactor = 2
	// latencyClampFactor limits a latency sample to a multiple of the average.
	latencyClampFactor = 4
	// stuckRequestFactor is the number of response timeouts after which a source
	// that answers pings but not a request is reconnected.
	stuckRequestFactor = 20
	// holdingsInterval is the shortest time between two Holdings to one source.
	holdingsInterval = time.Second
)

// request is a BlockRequest or an UnsentRequest in flight.
type request struct {
	id RequestID
	// block is meaningless if isUnsent is true.
	block    BlockIndex
	isUnsent bool
	// isLate is true once the block was released to other sources.
	isLate bool
	sentAt time.Duration
	// deliveredCount is the window's deliveredCount at sentAt.
	deliveredCount int
}

// BlockOutcome is the result of verifying and storing a received block.
type BlockOutcome uint8

const (
	// BlockStored means that the block is verified and written.
	BlockStored BlockOutcome = iota
	// BlockCorrupt means that the bytes did not match the manifest.
	BlockCorrupt
	// BlockWriteFailed means that the local disk refused the block.
	BlockWriteFailed
)

// BlockReceipt describes a received block.
type BlockReceipt struct {
	BlockData
	ByteCount int
	Outcome   BlockOutcome
}

// HandleBlock processes a block from source.
func (s *Scheduler) HandleBlock(now time.Duration, source core.NodeName, receipt BlockReceipt) {
	s.now = now
	p := s.findPeer(source)
	v, sub := s.findSubscription(receipt.Version, p)
	if p == nil || v == nil || int(receipt.Block) >= v.blockCount {
		return
	}
	p.recordActivity(now)
	delivered, isPending := takeRequest(sub, receipt.ID)
	if isPending {
		latency := now - delivered.sentAt
		sub.window.recordDelivery(delivered, latency, p.roundTrip, s.getPipelineDuration(p))
		// The clamp keeps one very slow source from raising the timeouts of all.
		average := &v.latencies[p.distance]
		*average = smoothLatency(*average, min(latency, max(latencyClampFactor**average, minimumRequestTimeout)))
	}
	s.limiter.consumeBytes(p, receipt.ByteCount-v.blockBytes)
	switch receipt.Outcome {
	case BlockStored:
		s.handleStoredBlock(v, receipt.Block, p.distance)
	case BlockCorrupt:
		s.sendToSource(p, Reject{Version: v.key, Block: receipt.Block})
		if sub != nil {
			sub.announced.remove(receipt.Block)
		}
	case BlockWriteFailed:
		v.recordStoreFailure(now)
	}
	if isPending {
		v.releaseRequest(delivered)
		s.fillWindow(v, sub)
	}
	s.answerDeferredRequests()
	s.flushDueFeeds()
}

func (s *Scheduler) handleStoredBlock(v *version, block BlockIndex, from distance) {
	v.isFailed = false
	v.arrivals.counts[from]++
	if from == distanceRemote {
		s.recordWideAreaBlock()
	}
	s.addHeldBlock(v, block, from)
	// A held block is offered too, because SetInventory may have reported it first.
	if from != distanceLocalWorker && s.isOffloading() {
		s.offerBlock(v, block)
	}
}

func (s *Scheduler) handleUnavailable(v *version, sub *subscription, id RequestID) {
	refused, isPending := takeRequest(sub, id)
	if !isPending {
		return
	}
	s.limiter.consumeBytes(sub.peer, -v.blockBytes)
	if refused.isUnsent {
		sub.status.UnsentStripes = 0
	} else {
		sub.announced.remove(refused.block)
	}
	v.releaseRequest(refused)
	s.fillWindow(v, sub)
}

// takeRequest removes the request id from sub, which may be nil.
func takeRequest(sub *subscription, id RequestID) (request, bool) {
	if sub == nil {
		return request{}, false
	}
	index := slices.IndexFunc(sub.requests, func(pending request) bool { return pending.id == id })
	if index < 0 {
		return request{}, false
	}
	taken := sub.requests[index]
	sub.requests = slices.Delete(sub.requests, index, index+1)
	if taken.isLate {
		sub.lateCount--
		if !taken.isUnsent {
			sub.announced.add(taken.block)
		}
	}
	return taken, true
}

// releaseRequest lets other sources be asked for the block of an ended request.
// A late request has released its block already, and another may have claimed it.
func (v *version) releaseRequest(ended request) {
	switch {
	case ended.isUnsent:
	case ended.isLate:
		v.updateCandidates(ended.block)
	default:
		v.releaseBlock(ended.block)
	}
}

// checkRequests releases the blocks of late requests. The requests stay in
// flight, and count against the window of their source.
func (s *Scheduler) checkRequests(v *version) {
	for _, sub := range v.subscriptions {
		if len(sub.requests) == 0 {
			continue
		}
		timeout := s.getRequestTimeout(v, sub)
		for index := range sub.requests {
			if pending := &sub.requests[index]; !pending.isLate && s.now-pending.sentAt > timeout {
				v.markLate(sub, pending)
			}
		}
		if sub.lateCount > 0 && s.now-sub.requests[0].sentAt > stuckRequestFactor*s.getResponseTimeout(sub.peer) {
			s.reconnectPeer(sub.peer)
		}
	}
}

func (v *version) markLate(sub *subscription, pending *request) {
	if !pending.isUnsent {
		// The same source must not be asked for the block again before it answers.
		sub.announced.remove(pending.block)
		v.releaseBlock(pending.block)
	}
	pending.isLate = true
	sub.lateCount++
}

func (s *Scheduler) getRequestTimeout(v *version, sub *subscription) time.Duration {
	typical := v.latencies[sub.peer.distance]
	if isEndgame := v.needed.getStripes()&s.getAssignedStripes(v, sub) == 0; isEndgame || sub.peer.isSuspected {
		return max(minimumRequestTimeout, endgameLateFactor*max(typical, sub.peer.roundTrip))
	}
	return max(minimumRequestTimeout, lateFactor*max(typical, sub.window.latency))
}

// fillWindow sends as many requests to one source as its window allows.
func (s *Scheduler) fillWindow(v *version, sub *subscription) {
	for canSend := true; canSend; {
		canSend = s.sendRequest(v, sub)
	}
}

// fillAllWindows sends requests to all sources in round-robin order, so that they
// share a bandwidth cap.
func (s *Scheduler) fillAllWindows(v *version) {
	for idleCount, index := 0, v.nextSubscriptionIndex; idleCount < len(v.subscriptions); index++ {
		idleCount++
		if index %= len(v.subscriptions); s.sendRequest(v, v.subscriptions[index]) {
			idleCount, v.nextSubscriptionIndex = 0, index+1
		}
	}
}

// sendRequest sends one request to the source of sub, and reports whether it could.
func (s *Scheduler) sendRequest(v *version, sub *subscription) bool {
	if v.isPaused || !sub.isResponsive() || len(sub.requests) >= sub.window.getSize() || s.limiter.isExhausted(sub.peer) {
		return false
	}
	if sub.peer.distance == distanceLocalOrigin && v.isAheadOfExports(s.now) {
		return false
	}
	next := request{id: s.lastRequestID + 1, sentAt: s.now, deliveredCount: sub.window.deliveredCount}
	assignedStripes := s.getAssignedStripes(v, sub)
	// Only a worker takes unsent blocks, because only workers relay them.
	unsentStripes := sub.status.UnsentStripes & sub.stripes & v.needed.getStripes()
	switch {
	case unsentStripes != 0 && s.topology.rank >= 0:
		if v.isRehashing() || v.hasNearerCandidates(unsentStripes) {
			return false
		}
		next.isUnsent = true
		s.reportHoldings(v, sub)
		s.sendToSource(sub.peer, UnsentRequest{Version: v.key, ID: next.id, Stripes: unsentStripes})
	case len(sub.requests) > 0 && sub.requests[len(sub.requests)-1].isUnsent:
		// Any candidate may be the block that is on its way.
		return false
	case sub.candidates.getStripes()&assignedStripes != 0 || v.hasBacklog(sub):
		next.block = s.selectBlock(v, sub, assignedStripes)
		v.claimBlock(next.block)
		s.sendToSource(sub.peer, BlockRequest{Version: v.key, ID: next.id, Block: next.block})
	default:
		return false
	}
	s.lastRequestID = next.id
	sub.requests = append(sub.requests, next)
	s.limiter.consumeBytes(sub.peer, v.blockBytes)
	return true
}

// hasNearerCandidates reports whether this site holds needed blocks in stripes,
// which the source of an UnsentRequest might choose.
func (v *version) hasNearerCandidates(stripes StripeMask) bool {
	return slices.ContainsFunc(v.subscriptions, func(sub *subscription) bool {
		return sub.peer.distance != distanceRemote && v.reliesOn(sub) && sub.candidates.getStripes()&stripes != 0
	})
}

// reportHoldings keeps a source from choosing a block that exists outside its
// site already: from an earlier version or through another sender.
func (s *Scheduler) reportHoldings(v *version, sub *subscription) {
	if sub.reported.words == nil {
		sub.reported = newBlockSet(v.blockCount)
	} else if s.now-sub.reportedAt < holdingsInterval {
		return
	}
	sub.reportedAt = s.now
	unreported := newBlockSet(v.blockCount)
	unreported.assignWords(func(index int) uint64 {
		word := v.held.words[index] | v.pending.words[index]
		for _, other := range v.subscriptions {
			if other.peer.distance == distanceRemote && other.status.UnsentStripes&other.announced.getStripes() == 0 {
				word |= other.announced.words[index]
			}
		}
		return word &^ sub.reported.words[index]
	})
	blocks := slices.Collect(unreported.iterate(AllStripes))
	for _, block := range blocks {
		sub.reported.add(block)
	}
	for batch := range slices.Chunk(blocks, MaxListedBlockCount) {
		s.sendToSource(sub.peer, Holdings{Version: v.key, Blocks: batch})
	}
}
