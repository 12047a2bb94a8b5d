package scheduler

import (
	"slices"
	"time"
)

const (
	// minimumRequestTimeout is the shortest time after which a request is late.
	minimumRequestTimeout = 400 * time.Millisecond
	// lateFactor scales the request timeout with the source's latency. Once no block
	// is left to request, endgameLateFactor scales it with the latency of all sources.
	lateFactor        = 8
	endgameLateFactor = 2
	// latencyClampFactor limits a latency sample to a multiple of the average, which
	// keeps one very slow source from raising the timeouts of all.
	latencyClampFactor = 4
	// stuckRequestFactor is the number of response timeouts after which a source
	// that answers pings but not a request is reconnected.
	stuckRequestFactor = 20
)

// initialLatencies are assumed until responses arrive.
var initialLatencies = [distanceCount]time.Duration{distanceRemote: remoteResponseTimeout}

// request is a BlockRequest or an UnsentRequest in flight.
type request struct {
	id RequestID
	// block is meaningless if isUnsent is true.
	block    BlockIndex
	isUnsent bool
	// isLate is true once the block was released to other sources.
	isLate bool
	// byteCount is the expected length of the response.
	byteCount int
	sentAt    time.Duration
	// deliveredBytes is the window's deliveredBytes at sentAt.
	deliveredBytes int
}

// requester keeps the window of each subscription full, and follows each request to its end.
type requester struct {
	picker
	replica  *replica
	peers    *peerSet
	limiter  *rateLimiter
	isPaused bool
	// latencies is the moving average of the time from request to response, by distance.
	latencies [distanceCount]time.Duration
}

func (r *requester) addMissingBlocks() {
	r.progress.count = r.replica.countSecuredBlocks()
	for block := range BlockIndex(r.replica.blockCount) {
		r.updateNeeded(block)
	}
}

// updateNeeded lets any source be asked for block, unless it is held or pending.
func (r *requester) updateNeeded(block BlockIndex) {
	if r.replica.isMissing(block) {
		r.needed.add(block)
	} else {
		r.needed.remove(block)
	}
}

// releaseBlock is updateNeeded for the block of a request. A late request has
// released its block already, and another may have claimed it.
func (r *requester) releaseBlock(ended request) {
	if !ended.isUnsent && !ended.isLate {
		r.updateNeeded(ended.block)
	}
}

func (r *requester) pauseAndCloseWindows() {
	r.isPaused = true
	for _, sub := range r.subscriptions {
		sub.window.productBytes = 0
	}
}

// fillWindow sends as many requests to one source as its window allows.
func (r *requester) fillWindow(sub *subscription) {
	for canSend := true; canSend; {
		canSend = r.sendRequest(sub)
	}
}

// fillAllWindows sends requests to all sources in round-robin order, so that they
// share a bandwidth cap.
func (r *requester) fillAllWindows() {
	count := len(r.subscriptions)
	for idleCount, index := 0, r.random.IntN(count+1); idleCount < count; index++ {
		idleCount++
		if isSent := r.sendRequest(r.subscriptions[index%count]); isSent {
			idleCount = 0
		}
	}
}

// sendRequest sends one request to the source of sub, and reports whether it could.
func (r *requester) sendRequest(sub *subscription) bool {
	if !r.canRequest(sub) {
		return false
	}
	next, isChosen := r.chooseRequest(sub)
	if !isChosen {
		return false
	}
	next.id, next.sentAt, next.deliveredBytes = sub.peer.allocateRequestID(), r.now, sub.window.deliveredBytes
	next.byteCount = r.replica.blockBytes
	var message Message = BlockRequest{Version: r.replica.key, ID: next.id, Block: next.block}
	if next.isUnsent {
		sub.unsentCount++
		r.reportHoldings(sub)
		message = UnsentRequest{Version: r.replica.key, ID: next.id, Stripes: r.getUnsentStripes(sub), AcceptsBatch: !r.replica.isPlainOnly}
	} else {
		r.needed.remove(next.block)
		sub.unrequested.remove(next.block)
		if !r.replica.isPlainOnly {
			next.byteCount = r.replica.getWireSize(next.block).countBytes(next.byteCount)
		}
	}
	r.requestFromSource(sub.peer, message, next.byteCount)
	sub.requests = append(sub.requests, next)
	sub.window.inFlightBytes += next.byteCount
	r.limiter.consumeBytes(sub.peer, next.byteCount)
	return true
}

func (r *requester) canRequest(sub *subscription) bool {
	if r.isPaused || sub.stripes&r.needed.getStripes() == 0 || !sub.isResponsive() || r.limiter.isExhausted(sub.peer) {
		return false
	}
	if sub.peer.distance == distanceLocalOrigin && r.pacer.shouldWait(r.plan.ownedStripes&r.needed.getStripes()) {
		return false
	}
	return sub.window.hasRoom(len(sub.requests), 1+sub.peer.ExtraConnectionCount)
}

// getUnsentStripes returns the stripes in which the source of sub should choose the
// block. Only a worker lets it, because only workers relay blocks.
func (r *requester) getUnsentStripes(sub *subscription) StripeMask {
	if r.prefersLocalOrigins() {
		return 0
	}
	return sub.status.UnsentStripes & sub.stripes & r.needed.getStripes()
}

// chooseRequest spends a source's upload on blocks that no other site has, while there
// are any. If they trickle in from a slow origin, a node that has fallen behind uses
// half of its requests for others.
func (r *requester) chooseRequest(sub *subscription) (next request, isChosen bool) {
	hasUnsent := r.getUnsentStripes(sub) != 0
	hasSpareUpload := sub.status.IsAwaitingOrigin && 2*sub.unsentCount > len(sub.requests)
	if !hasUnsent || hasSpareUpload {
		next.block, isChosen = r.pickBlock(sub)
	}
	if !isChosen {
		return request{isUnsent: true}, hasUnsent && !r.replica.isRehashing()
	}
	return next, true
}

// reportHoldings keeps a source from choosing a block that this site has already:
// from an earlier version or through another sender.
func (r *requester) reportHoldings(sub *subscription) {
	if sub.reportedAt != 0 && r.now-sub.reportedAt < remoteAnnouncementInterval {
		return
	}
	sub.reportedAt = r.now
	needed := r.subscriptions.excludeOffered(r.needed.selectStripes(AllStripes), distanceLocalOrigin)
	mask := sub.stripes.expandToWord()
	unreported := blockView{end: (r.replica.blockCount + wordBitCount - 1) / wordBitCount, getWord: func(index int) uint64 {
		if index < needed.end {
			return mask &^ sub.reported.getWord(index) &^ needed.getWord(index)
		}
		return mask &^ sub.reported.getWord(index)
	}}
	blocks := slices.Collect(unreported.iterate(0))
	for _, block := range blocks {
		sub.reported.add(block)
	}
	for batch := range slices.Chunk(blocks, MaxListedBlockCount) {
		r.sendToSource(sub.peer, Holdings{Version: r.replica.key, Blocks: batch})
	}
}

// takeRequest ends the request id of sub, if it is in flight.
func (r *requester) takeRequest(sub *subscription, id RequestID) (request, bool) {
	index := slices.IndexFunc(sub.requests, func(pending request) bool { return pending.id == id })
	if index < 0 {
		return request{}, false
	}
	taken := sub.requests[index]
	sub.requests = slices.Delete(sub.requests, index, index+1)
	sub.window.inFlightBytes -= taken.byteCount
	r.limiter.consumeBytes(sub.peer, -taken.byteCount)
	r.releaseBlock(taken)
	if taken.isLate {
		sub.lateCount--
	}
	if taken.isUnsent {
		sub.unsentCount--
	} else if taken.isLate {
		sub.announced.add(taken.block)
	}
	return taken, true
}

func (r *requester) handleBlock(source *peer, receipt BlockReceipt) {
	r.limiter.consumeBytes(source, receipt.ByteCount)
	sub := r.subscriptions.find(source)
	if sub == nil {
		return
	}
	if sub.unsentCount > 0 {
		sub.reported.add(receipt.Block)
	}
	if delivered, isPending := r.takeRequest(sub, receipt.ID); isPending {
		latency := r.now - delivered.sentAt
		sub.window.recordDelivery(delivered, latency, r.getWindowDuration(source, r.estimateTimeLeft(sub.assignedStripes)))
		source.Latency = smoothLatency(source.Latency, latency)
		average := &r.latencies[source.distance]
		*average = smoothLatency(*average, min(latency, max(latencyClampFactor**average, minimumRequestTimeout)))
	}
	if receipt.Outcome == BlockCorrupt {
		sub.announced.remove(receipt.Block)
	}
	r.fillWindow(sub)
}

func (r *requester) handleUnavailable(source *peer, id RequestID) {
	sub := r.subscriptions.find(source)
	if sub == nil {
		return
	}
	if refused, isPending := r.takeRequest(sub, id); isPending {
		if refused.isUnsent {
			sub.status.UnsentStripes = 0
		} else if !sub.unrequested.contains(refused.block) {
			sub.announced.remove(refused.block)
		}
		r.fillWindow(sub)
	}
}

// expireRequests releases the blocks of late requests. The requests stay in
// flight, and count against the window of their source.
func (r *requester) expireRequests() {
	for _, sub := range r.subscriptions {
		if len(sub.requests) == 0 {
			continue
		}
		timeout := r.getRequestTimeout(sub)
		for index, pending := range sub.requests {
			if pending.isLate || r.now-pending.sentAt <= timeout {
				continue
			}
			r.releaseBlock(pending)
			sub.requests[index].isLate = true
			sub.lateCount++
			if !pending.isUnsent {
				// The same source must not be asked for the block again before it answers.
				sub.announced.remove(pending.block)
			}
		}
		if sub.lateCount > 0 && r.now-sub.requests[0].sentAt > stuckRequestFactor*sub.peer.getResponseTimeout() {
			r.peers.reconnectPeer(sub.peer)
		}
	}
}

func (r *requester) getRequestTimeout(sub *subscription) time.Duration {
	typical := r.latencies[sub.peer.distance]
	if isEndgame := r.needed.getStripes()&sub.assignedStripes == 0; isEndgame || sub.peer.isSuspected {
		return max(minimumRequestTimeout, endgameLateFactor*max(typical, sub.peer.RoundTrip))
	}
	return max(minimumRequestTimeout, lateFactor*max(typical, sub.peer.Latency))
}
