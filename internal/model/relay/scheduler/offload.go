package scheduler

import "time"

// An owner has each block of its stripe before any neighbor does, so all of its
// subscribers would request every block from it, and starve its wide-area flows.
// In a large site, a worker with wide-area traffic therefore offloads: it offers a
// block that it brought in to one local subscriber, and announces blocks to the
// others so late that they request them only if their other sources are saturated.

const (
	// offloadDelay exceeds the time in which a block spreads through a site.
	offloadDelay = time.Second
	// offerTimeout is the time after which a subscriber that has ignored an offer
	// gets no further one, until stallTimeout has passed.
	offerTimeout = offloadDelay / 4
)

func (e *environment) isOffloading() bool {
	return e.topology.rank >= 0 && e.topology.local.isLarge() && e.wideAreaBlockAt != 0 && e.now-e.wideAreaBlockAt < stallTimeout
}

// withheldBlock is a held block whose announcement is delayed.
type withheldBlock struct {
	block BlockIndex
	dueAt time.Duration
}

// offloadQueue is the offloading state of one local subscriber.
type offloadQueue struct {
	// withheld is in ascending order of dueAt.
	withheld []withheldBlock
	// acceptsOffers is false for a subscriber that would not spread a block through this site at once.
	acceptsOffers bool
	lastOfferAt   time.Duration
	// hasOpenOffer is true from an offer, at openOfferAt, until the next request.
	hasOpenOffer bool
	openOfferAt  time.Duration
}

func (q *offloadQueue) withholdBlock(now time.Duration, block BlockIndex) {
	q.withheld = append(q.withheld, withheldBlock{block: block, dueAt: now + offloadDelay})
}

// appendDueBlocks moves the due blocks to blocks. A complete version withholds
// nothing, because a delay would then add to the rollout time.
func (q *offloadQueue) appendDueBlocks(blocks []BlockIndex, now time.Duration, isComplete bool) []BlockIndex {
	for len(q.withheld) > 0 && (now >= q.withheld[0].dueAt || isComplete) {
		blocks, q.withheld = append(blocks, q.withheld[0].block), q.withheld[1:]
	}
	return blocks
}

func (q *offloadQueue) canOffer(now time.Duration) bool {
	age := now - q.openOfferAt
	return q.acceptsOffers && (!q.hasOpenOffer || age <= offerTimeout || age > stallTimeout)
}

func (q *offloadQueue) recordOffer(now time.Duration) {
	if !q.hasOpenOffer || now-q.openOfferAt > stallTimeout {
		q.hasOpenOffer, q.openOfferAt = true, now
	}
	q.lastOfferAt = now
}
