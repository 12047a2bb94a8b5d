package scheduler

import "slices"

const (
	// MaxBatchSize is the largest number of blocks in the response to one UnsentRequest.
	MaxBatchSize = 64
	// maxDeferredRequestCount is the number of deferred requests above which they are refused.
	maxDeferredRequestCount = 4 * MaxWindowSize
)

// deferredRequest is an UnsentRequest that may wait for a block from an origin.
// Refusing it would empty the pipeline of its link for a round trip, and let the
// nearest site take every new block.
type deferredRequest struct {
	UnsentRequest
	subscriber Subscriber
}

// exporter assigns each block that no other site has to the first site that asks,
// so that a site with origins sends it once, and faster links take more.
type exporter struct {
	*environment
	replica *replica
	// exported holds the blocks that another site is known to have, held or not.
	exported blockSet
	// unsent holds the held blocks that are not exported. It is empty in a site without an origin.
	unsent blockSet
	// progress follows the unsent blocks that this node has sent.
	progress progressMeter
	// requests is in order of arrival.
	requests []deferredRequest
}

func (e *exporter) addBlock(block BlockIndex, from distance) {
	if from != distanceRemote && len(e.topology.local.origins) > 0 && !e.exported.contains(block) {
		e.unsent.add(block)
	}
}

func (e *exporter) markExported(blocks ...BlockIndex) {
	for _, block := range blocks {
		if int(block) < e.replica.blockCount {
			e.exported.add(block)
			e.unsent.remove(block)
		}
	}
}

// sendBlock sends a held block. An origin relays nothing, so a block that goes to one stays unsent.
func (e *exporter) sendBlock(subscriber Subscriber, id RequestID, block BlockIndex) {
	e.sendToSubscriber(subscriber.ID, BlockData{Version: e.replica.key, ID: id, Block: block})
	if !subscriber.IsRemote {
		return
	}
	e.wideAreaBlockAt = e.now
	if e.unsent.contains(block) && !e.topology.isOrigin(subscriber.Name) {
		e.markExported(block)
		e.progress.addCount(e.now, 1)
	}
}

func (e *exporter) enqueueRequest(subscriber Subscriber, message UnsentRequest) {
	e.requests = append(e.requests, deferredRequest{UnsentRequest: message, subscriber: subscriber})
}

func (e *exporter) removeSubscriber(id SubscriberID) {
	e.requests = slices.DeleteFunc(e.requests, func(request deferredRequest) bool { return request.subscriber.ID == id })
}

// answerRequests serves or refuses each request, except those that can wait for a block in incomingStripes.
func (e *exporter) answerRequests(incomingStripes StripeMask) {
	waiting := e.requests[:0]
	for _, request := range e.requests {
		switch {
		case request.Stripes&e.unsent.getStripes() != 0:
			e.sendBatch(request)
		case request.Stripes&incomingStripes != 0 && len(waiting) < maxDeferredRequestCount:
			waiting = append(waiting, request)
		default:
			e.sendToSubscriber(request.subscriber.ID, Unavailable{Version: request.Version, ID: request.ID})
		}
	}
	e.requests = waiting
}

// sendBatch answers a request for whose stripes there is an unsent block.
func (e *exporter) sendBatch(request deferredRequest) {
	remainingBytes := e.replica.blockBytes
	for count := 1; ; count++ {
		block, _ := e.topology.share.pickBlock(e.random, e.unsent.selectStripes(request.Stripes))
		wireBytes := e.replica.getWireSize(block).countBytes(e.replica.blockBytes)
		remainingBytes -= wireBytes
		isLastUnsent := e.unsent.selectStripes(request.Stripes).countUpTo(2) == 1
		if !request.AcceptsBatch || remainingBytes < wireBytes || count == MaxBatchSize || isLastUnsent {
			e.sendBlock(request.subscriber, request.ID, block)
			return
		}
		e.sendBlock(request.subscriber, BatchRequestID, block)
	}
}
