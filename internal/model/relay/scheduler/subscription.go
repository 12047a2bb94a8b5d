package scheduler

import (
	"slices"
	"time"
)

// subscription is what this node knows of one source's copy of one version.
type subscription struct {
	peer *peer
	// stripes are fetched from this source. With none, the subscription only
	// watches the source's status.
	stripes StripeMask
	// presumedHealthyUntil covers the delay with which the desired state reaches the source.
	presumedHealthyUntil time.Duration
	// plannedHealth and wasUsable are the values of getHealth and isUsable for
	// which the subscriptions and their candidates were last computed.
	plannedHealth Health
	wasUsable     bool

	status    Status
	heldCount int
	// checkedCount is heldCount at the last lag check.
	checkedCount int
	announced    blockSet
	// candidates holds the announced and needed blocks in stripes for which the
	// version relies on no nearer source.
	candidates blockSet
	// reported holds the blocks that this node has listed in Holdings. It is
	// allocated by the first UnsentRequest.
	reported   blockSet
	reportedAt time.Duration

	// requests is in order of sending.
	requests []request
	// lateCount is the number of requests with isLate set.
	lateCount int
	window    window
}

func (sub *subscription) allocateBlockSets(blockCount int) {
	sub.announced, sub.candidates, sub.reported = newBlockSet(blockCount), newBlockSet(blockCount), blockSet{}
}

func (sub *subscription) getHealth(now time.Duration) Health {
	switch {
	case sub.peer.isSuspected:
		return HealthAbsent
	case sub.status.Health == HealthAbsent && now < sub.presumedHealthyUntil:
		return HealthGood
	default:
		return sub.status.Health
	}
}

func (sub *subscription) isResponsive() bool {
	return sub.peer.isConnected && !sub.peer.isSuspected && sub.status.Health != HealthAbsent
}

// isUsable reports whether the source answers in time.
func (sub *subscription) isUsable() bool { return sub.isResponsive() && sub.lateCount == 0 }

// reliesOn reports whether farther sources are spared the blocks that sub offers.
func (v *version) reliesOn(sub *subscription) bool {
	return sub.isUsable() && (!v.isRebalancing || sub.peer.distance != distanceLocalWorker)
}

// resetSubscription forgets everything that the source said on a lost connection.
func (v *version) resetSubscription(sub *subscription) {
	requests := sub.requests
	*sub = subscription{peer: sub.peer, stripes: sub.stripes}
	sub.allocateBlockSets(v.blockCount)
	for _, pending := range requests {
		v.releaseRequest(pending)
	}
	v.isPlanStale = true
	if v.manifestFetch.source == sub {
		v.manifestFetch.source = nil
	}
}

func (s *Scheduler) removeSubscriptions(v *version, shouldRemove func(*subscription) bool) {
	for _, sub := range v.subscriptions {
		if shouldRemove(sub) {
			s.sendToSource(sub.peer, Unsubscribe{Version: v.key})
			v.resetSubscription(sub)
		}
	}
	v.subscriptions = slices.DeleteFunc(v.subscriptions, shouldRemove)
}

func (s *Scheduler) handleAnnouncement(v *version, sub *subscription, announcement Announcement) {
	hasHealthChanged := announcement.Status.Health != sub.status.Health
	v.isPlanStale = v.isPlanStale || announcement.Status.HasYielded != sub.status.HasYielded
	sub.status, sub.heldCount = announcement.Status, int(announcement.HeldCount)
	for _, block := range announcement.Blocks {
		if int(block) < v.blockCount {
			sub.announced.add(block)
			v.updateCandidates(block)
		}
	}
	if hasHealthChanged || v.isPlanStale {
		s.updateSubscriptions(v)
	}
	s.requestManifest(v)
	s.fillWindow(v, sub)
}

// findNearestDistance returns the distance of the nearest source that v relies on for block,
// or distanceCount if there is none.
func (v *version) findNearestDistance(block BlockIndex) distance {
	nearest := distanceCount
	for _, sub := range v.subscriptions {
		if sub.peer.distance < nearest && sub.offersBlock(block) && v.reliesOn(sub) {
			nearest = sub.peer.distance
		}
	}
	return nearest
}

func (sub *subscription) offersBlock(block BlockIndex) bool {
	return sub.stripes.containsBlock(block) && sub.announced.contains(block)
}

// updateCandidates restores the invariant of candidates for one needed block.
func (v *version) updateCandidates(block BlockIndex) {
	if !v.needed.contains(block) {
		return
	}
	nearest := v.findNearestDistance(block)
	for _, sub := range v.subscriptions {
		if sub.peer.distance <= nearest && sub.offersBlock(block) {
			sub.candidates.add(block)
		} else {
			sub.candidates.remove(block)
		}
	}
}

// rebuildCandidates restores the invariant of candidates for all blocks.
func (v *version) rebuildCandidates() {
	remaining := slices.Clone(v.needed.words)
	for current := range distanceCount {
		for _, sub := range v.subscriptions {
			if sub.peer.distance == current {
				mask := sub.stripes.expandToWord()
				sub.candidates.assignWords(func(index int) uint64 { return remaining[index] & sub.announced.words[index] & mask })
			}
		}
		for _, sub := range v.subscriptions {
			if sub.peer.distance == current && v.reliesOn(sub) {
				for index, word := range sub.candidates.words {
					remaining[index] &^= word
				}
			}
		}
	}
}

// claimBlock records that block is held or requested.
func (v *version) claimBlock(block BlockIndex) {
	if v.needed.contains(block) {
		v.needed.remove(block)
		for _, sub := range v.subscriptions {
			sub.candidates.remove(block)
		}
	}
}

// releaseBlock lets any source be asked for block, unless it is held or pending.
func (v *version) releaseBlock(block BlockIndex) {
	if !v.held.contains(block) && !v.pending.contains(block) {
		v.needed.add(block)
		v.updateCandidates(block)
	}
}
