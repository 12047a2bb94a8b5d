package scheduler

import "time"

// An owner has each block of its stripe before any neighbor does, so all of its
// subscribers would request every block from it, and starve its wide-area flows.
// In a large site, a worker with wide-area traffic therefore offloads: it offers a
// block that it brought in to one local subscriber, and announces blocks to the
// others so late that they request them only if their other sources are saturated.

const (
	// offloadPeriod is how long a worker offloads after a block entered or left its site through it.
	offloadPeriod = 2 * time.Second
	// offloadDelay exceeds the time in which a block spreads through a site.
	offloadDelay = time.Second
	// offerTimeout is the time after which a subscriber that has ignored an offer
	// gets no further one, until offerRetryDelay has passed.
	offerTimeout    = 250 * time.Millisecond
	offerRetryDelay = 5 * time.Second
)

// withheldBlock is a held block that is not yet announced to all local subscribers.
type withheldBlock struct {
	block BlockIndex
	dueAt time.Duration
}

func (s *Scheduler) isOffloading() bool { return s.now < s.offloadUntil }

func (s *Scheduler) recordWideAreaBlock() {
	if s.topology.rank >= 0 && s.topology.local.isLarge() {
		s.offloadUntil = s.now + offloadPeriod
	}
}

// offerBlock announces a held block at once to the local subscriber whose last offer is oldest.
func (s *Scheduler) offerBlock(v *version, block BlockIndex) {
	var selected *feed
	for _, f := range s.feeds {
		if !f.acceptsOffers || !f.coversBlock(v, block) {
			continue
		}
		if f.hasOpenOffer && s.now-f.openOfferAt > offerRetryDelay {
			f.hasOpenOffer = false
		}
		isIgnoring := f.hasOpenOffer && s.now-f.openOfferAt > offerTimeout
		if !isIgnoring && (selected == nil || f.lastOfferAt < selected.lastOfferAt) {
			selected = f
		}
	}
	if selected == nil {
		s.enqueueAnnouncement(v, block, isLocalFeed)
		return
	}
	if !selected.hasOpenOffer {
		selected.hasOpenOffer, selected.openOfferAt = true, s.now
	}
	selected.lastOfferAt, selected.unannounced = s.now, append(selected.unannounced, block)
	s.flushFeed(selected, v)
}

// announceBlock queues the announcements of a new block.
func (s *Scheduler) announceBlock(v *version, block BlockIndex) {
	s.enqueueAnnouncement(v, block, isRemoteFeed)
	if s.isOffloading() {
		v.withheld = append(v.withheld, withheldBlock{block: block, dueAt: s.now + offloadDelay})
	} else {
		s.enqueueAnnouncement(v, block, isLocalFeed)
	}
}

// releaseWithheldBlocks queues the announcements that are due. A complete version
// withholds nothing, because a delay would then add to the rollout time.
func (s *Scheduler) releaseWithheldBlocks(v *version) {
	for len(v.withheld) > 0 && (s.now >= v.withheld[0].dueAt || v.isComplete()) {
		s.enqueueAnnouncement(v, v.withheld[0].block, isLocalFeed)
		v.withheld = v.withheld[1:]
	}
}
