package scheduler

import "slices"

// maxDeferredRequestCount is the number of deferred requests above which more are refused.
const maxDeferredRequestCount = 4 * MaxWindowSize

// deferredRequest is an UnsentRequest that waits for a block from an origin.
// Refusing it would empty the pipeline of its link for a round trip, and let the
// nearest site take every new block.
type deferredRequest struct {
	UnsentRequest
	subscriber Subscriber
}

// getIncomingStripes returns the stripes in which local origins are supplying more blocks.
func (v *version) getIncomingStripes() StripeMask {
	if v.arrivals.counts[distanceLocalOrigin]+v.arrivals.lastCounts[distanceLocalOrigin] == 0 {
		return 0
	}
	return v.ownedStripes & v.needed.getStripes()
}

func (s *Scheduler) handleUnsentRequest(subscriber Subscriber, message UnsentRequest) {
	request := deferredRequest{UnsentRequest: message, subscriber: subscriber}
	if !s.answerUnsentRequest(request) {
		s.deferredRequests = append(s.deferredRequests, request)
	}
}

// answerDeferredRequests answers the requests that need not wait any longer, oldest first.
func (s *Scheduler) answerDeferredRequests() {
	s.deferredRequests = slices.DeleteFunc(s.deferredRequests, s.answerUnsentRequest)
}

// answerUnsentRequest serves or refuses request, and returns false if it has to wait instead.
func (s *Scheduler) answerUnsentRequest(request deferredRequest) bool {
	v := s.findVersion(request.Version)
	switch {
	case v != nil && v.unsent.getStripes()&request.Stripes != 0:
		v.unsentCursor = s.selectUnsentBlock(v, request.Stripes)
		s.serveBlock(request.subscriber, BlockRequest{Version: v.key, ID: request.ID, Block: v.unsentCursor})
	case v != nil && v.getIncomingStripes()&request.Stripes != 0 && len(s.deferredRequests) < maxDeferredRequestCount:
		return false
	default:
		s.sendToSubscriber(request.subscriber.ID, Unavailable{Version: request.Version, ID: request.ID})
	}
	return true
}

// selectUnsentBlock returns the next unsent block in stripes, which must have one.
// A long gap before that block was sent by a second source, which is about to
// send the block too, so a random one is returned instead.
func (s *Scheduler) selectUnsentBlock(v *version, stripes StripeMask) BlockIndex {
	var selected BlockIndex
	seenCount := 0
	for block := range v.unsent.iterateFrom(v.unsentCursor, stripes) {
		if gap := int(block) - int(v.unsentCursor); seenCount == 0 && max(gap, -gap) <= wordBitCount {
			return block
		}
		if seenCount++; s.random.IntN(seenCount) == 0 {
			selected = block
		}
	}
	return selected
}

func (s *Scheduler) handleHoldings(message Holdings) {
	if v := s.findVersion(message.Version); v != nil {
		for _, block := range message.Blocks {
			if int(block) < v.blockCount {
				v.markExported(block)
			}
		}
		s.flushDueFeeds()
	}
}

func (v *version) markExported(block BlockIndex) {
	v.exported.add(block)
	v.unsent.remove(block)
}
