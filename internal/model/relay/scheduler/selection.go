package scheduler

import "math"

const (
	// raritySampleSize is the number of candidates among which the rarest is requested.
	raritySampleSize = 32
	// spreadPeriodCount is the number of arrival periods over whose blocks the sample may start.
	spreadPeriodCount = 4
)

// selectBlock returns the rarest of some early candidates of sub, which must have
// one. Nearly ascending order lets the engine read the files during the transfer.
// Ties are broken at random, so that the subscribers of one
// source take different blocks and can exchange them. Without a candidate in
// assignedStripes it returns the last one, which its owner would request last.
func (s *Scheduler) selectBlock(v *version, sub *subscription, assignedStripes StripeMask) BlockIndex {
	if sub.candidates.getStripes()&assignedStripes == 0 {
		return sub.candidates.findLastBlock()
	}
	var best BlockIndex
	bestHolderCount, tieCount := math.MaxInt, 0
	remainingCount := min(raritySampleSize, sub.candidates.countBlocks())
	for block := range sub.candidates.iterateFrom(s.selectSampleStart(v, sub), assignedStripes) {
		holderCount := 0
		for _, other := range v.subscriptions {
			if other.announced.contains(block) {
				holderCount++
			}
		}
		if holderCount < bestHolderCount {
			bestHolderCount, tieCount = holderCount, 0
		}
		if holderCount == bestHolderCount {
			if tieCount++; s.random.IntN(tieCount) == 0 {
				best = block
			}
		}
		if remainingCount--; remainingCount == 0 {
			break
		}
	}
	return best
}

// selectSampleStart spreads the requests to a local worker that has a backlog over
// the next few seconds of blocks. A block takes several hops to reach that worker's
// other subscribers, and until then they would all ask for it too.
func (s *Scheduler) selectSampleStart(v *version, sub *subscription) BlockIndex {
	start := sub.candidates.skipEmptyWords()
	spread := min(spreadPeriodCount*v.arrivals.lastCounts[distanceLocalWorker], s.topology.local.countOwners()*(sub.candidates.countBlocks()-raritySampleSize))
	if sub.peer.distance != distanceLocalWorker || spread <= 0 {
		return start
	}
	return start + BlockIndex(s.random.IntN(spread))
}
