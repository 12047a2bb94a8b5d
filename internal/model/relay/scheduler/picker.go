package scheduler

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// raritySampleSize is the number of candidates among which the rarest is requested.
const raritySampleSize = 32

// picker chooses the block to request from a source.
type picker struct {
	*environment
	subscriptions subscriptionList
	plan          plan
	pacer         pacer
	// needed holds the blocks that are neither held nor pending and have no request, late requests aside.
	needed blockSet
	// progress follows the held blocks.
	progress progressMeter
}

// estimateTimeLeft returns the time until every block of stripes is requested, if all stripes progress alike.
func (p *picker) estimateTimeLeft(stripes StripeMask) time.Duration {
	neededCount := 0
	for stripe, count := range p.needed.counts {
		if stripes.containsStripe(stripe) {
			neededCount = max(neededCount, count)
		}
	}
	return time.Duration(float64(neededCount*StripeCount) / max(p.progress.rate, 1) * float64(time.Second))
}

// pickBlock returns the next block to request from the source of sub.
func (p *picker) pickBlock(sub *subscription) (BlockIndex, bool) {
	candidates := p.listCandidates(sub, sub.assignedStripes)
	var block BlockIndex
	var isFound bool
	switch sub.peer.distance {
	case distanceLocalWorker:
		// Nearly ascending order lets the files be read and flushed during the transfer. The spread
		// keeps the subscribers of one worker on different blocks, which they can then exchange.
		return p.pickRarest(candidates, p.progress.countWithin(lagHorizon/2))
	case distanceLocalOrigin:
		block, isFound = p.pickFromOrigin(candidates)
	case distanceRemote, distanceCount:
	}
	if !isFound {
		block, isFound = p.pickAcrossSites(candidates)
	}
	if !isFound && sub.stripes != sub.assignedStripes {
		// The owner of the other stripes works from the front, and will soon finish a short backlog.
		backlog := p.listCandidates(sub, sub.stripes)
		if p.progress.isFarBehind(p.progress.count + backlog.countUpTo(math.MaxInt)) {
			return backlog.findLast()
		}
	}
	return block, isFound
}

// listCandidates returns the needed blocks in stripes that sub offers, and for which no cheaper source is preferred.
func (p *picker) listCandidates(sub *subscription, stripes StripeMask) blockView {
	if stripes&p.needed.getStripes()&sub.announced.getStripes() == 0 {
		return blockView{}
	}
	candidates := p.needed.selectStripes(stripes).filter(sub.announced.getWord)
	candidates.end = min(candidates.end, len(sub.announced.words))
	if sub.unsentCount > 0 {
		// Any block that no third site has may be the response that is on its way.
		candidates = candidates.filter(func(index int) uint64 {
			return p.subscriptions.getRemoteWord(index, func(other *subscription) bool { return other != sub })
		})
	}
	switch {
	case sub.peer.distance == distanceLocalWorker, p.plan.isHelping:
		return candidates
	case sub.peer.distance == distanceRemote && p.prefersLocalOrigins():
		return p.subscriptions.excludeOffered(candidates, distanceRemote)
	default:
		return p.subscriptions.excludeOffered(candidates, distanceLocalOrigin)
	}
}

// prefersLocalOrigins reports whether other sites are spared the blocks that local
// origins have. Otherwise, origins and other sites are equal sources.
func (p *picker) prefersLocalOrigins() bool {
	return p.topology.rank < 0 || p.pacer.hasSurplus(p.plan.ownedStripes)
}

// pickFromOrigin prefers blocks that no other site has, and then those that may not have left one with origins.
func (p *picker) pickFromOrigin(candidates blockView) (BlockIndex, bool) {
	for _, countsUnsent := range []bool{true, false} {
		isCounted := func(sub *subscription) bool {
			return countsUnsent || sub.status.UnsentStripes == 0 || sub.status.IsAwaitingOrigin
		}
		fresh := candidates.filter(func(index int) uint64 { return ^p.subscriptions.getRemoteWord(index, isCounted) })
		if block, isFound := p.topology.share.pickBlock(p.random, fresh); isFound {
			return block, true
		}
	}
	return 0, false
}

// pickAcrossSites draws from all candidates while other sites need them too. Sites behind a
// common bottleneck then take different blocks through it, wherever that bottleneck is.
func (p *picker) pickAcrossSites(candidates blockView) (BlockIndex, bool) {
	first, isFound := candidates.findFirst()
	if !isFound {
		return 0, false
	}
	spread := 0
	if slices.ContainsFunc(p.subscriptions, func(sub *subscription) bool {
		return sub.peer.distance == distanceRemote && sub.stripes.containsBlock(first) && sub.isResponsive() && !sub.announced.contains(first)
	}) {
		spread = math.MaxInt
	}
	return p.pickRarest(candidates, spread)
}

// pickRarest returns the rarest of a sample of consecutive candidates, which lies
// at random among the first spread. It breaks ties at random.
func (p *picker) pickRarest(candidates blockView, spread int) (best BlockIndex, isFound bool) {
	skipCount := p.random.IntN(1 + max(candidates.countUpTo(spread)-raritySampleSize, 0))
	bestHolderCount, tieCount, sampledCount := math.MaxInt, 0, 0
	for block := range candidates.iterate(skipCount) {
		holderCount := p.subscriptions.countHolders(block)
		if holderCount < bestHolderCount {
			bestHolderCount, tieCount = holderCount, 0
		}
		if holderCount == bestHolderCount {
			tieCount++
			if p.random.IntN(tieCount) == 0 {
				best = block
			}
		}
		sampledCount++
		if sampledCount == raritySampleSize {
			break
		}
	}
	return best, sampledCount > 0
}

// share is the part of every version that one of count independent senders
// introduces first. The parts interleave, one word of a blockSet at a time.
type share struct{ index, count int }

// pickBlock returns the block of fresh that other senders are least likely to be
// sending: the first of this share, or else the last of the next, or else any.
func (s share) pickBlock(random *rand.Rand, fresh blockView) (BlockIndex, bool) {
	selectShare := func(offset int) blockView {
		return fresh.filter(func(index int) uint64 {
			if s.count <= 1 || index%s.count == (s.index+offset)%s.count {
				return math.MaxUint64
			}
			return 0
		})
	}
	if block, isFound := selectShare(0).findFirst(); isFound {
		return block, true
	}
	if block, isFound := selectShare(1).findLast(); isFound {
		return block, true
	}
	for block := range fresh.iterate(random.IntN(max(fresh.countUpTo(math.MaxInt), 1))) {
		return block, true
	}
	return 0, false
}
