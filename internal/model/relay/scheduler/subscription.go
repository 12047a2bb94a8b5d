package scheduler

import (
	"slices"
	"time"
)

// subscription is what this node knows of one source's copy of one version.
type subscription struct {
	peer *peer
	// stripes are announced by the source. With none, the subscription only watches its status.
	stripes StripeMask
	// assignedStripes is the part of stripes that this node is expected to fetch there. It only helps with the rest.
	assignedStripes StripeMask
	// A source counts as healthy until its first announcement, and until presumedHealthyUntil,
	// which covers the delay with which the desired state reaches it.
	isAwaitingStatus     bool
	presumedHealthyUntil time.Duration
	// plannedHealth is the value of getHealth that the current plan assumed.
	plannedHealth Health

	status    Status
	heldCount int
	announced blockSet
	// unrequested holds the blocks that were announced after their latest request. A refusal
	// does not cancel those: it can arrive on another connection, after the source has regained the block.
	unrequested blockSet
	// reported holds the blocks that the source knows this node to have.
	reported   blockSet
	reportedAt time.Duration

	// requests is in order of sending.
	requests []request
	// lateCount and unsentCount are the numbers of requests with isLate and isUnsent set.
	lateCount, unsentCount int
	window                 window
}

func (sub *subscription) getHealth(now time.Duration) Health {
	switch {
	case sub.peer.isSuspected:
		return HealthAbsent
	case sub.status.Health == HealthAbsent && (sub.isAwaitingStatus || now < sub.presumedHealthyUntil):
		return HealthGood
	default:
		return sub.status.Health
	}
}

func (sub *subscription) isResponsive() bool {
	return sub.peer.isConnected && !sub.peer.isSuspected && sub.status.Health != HealthAbsent
}

// isAhead reports whether the source is reachable, and has more than heldCount blocks.
func (sub *subscription) isAhead(heldCount int) bool {
	return sub.peer.isConnected && !sub.peer.isSuspected && sub.heldCount > heldCount
}

// isUsable reports whether the source answers in time.
func (sub *subscription) isUsable() bool { return sub.isResponsive() && sub.lateCount == 0 }

// subscriptionList is the subscriptions of one version, at most one for each peer.
type subscriptionList []*subscription

func (l subscriptionList) find(p *peer) *subscription {
	for _, sub := range l {
		if sub.peer == p {
			return sub
		}
	}
	return nil
}

// isReadingOrigin reports whether a local origin is expected to deliver a block that is not in ignored.
func (l subscriptionList) isReadingOrigin(ignored *blockSet) bool {
	isExpected := func(pending request) bool { return !pending.isLate && !ignored.contains(pending.block) }
	return slices.ContainsFunc(l, func(sub *subscription) bool {
		return sub.peer.distance == distanceLocalOrigin && slices.ContainsFunc(sub.requests, isExpected)
	})
}

// excludeOffered returns blocks without those that a usable source nearer than limit offers.
func (l subscriptionList) excludeOffered(blocks blockView, limit distance) blockView {
	return blocks.filter(func(index int) uint64 {
		var offered uint64
		for _, sub := range l {
			if sub.peer.distance < limit && sub.isUsable() {
				offered |= sub.announced.getWord(index) & sub.stripes.expandToWord()
			}
		}
		return ^offered
	})
}

// getRemoteWord returns a word of the blocks that the selected sources in other sites have announced.
func (l subscriptionList) getRemoteWord(index int, isSelected func(*subscription) bool) (word uint64) {
	for _, sub := range l {
		if sub.peer.distance == distanceRemote && sub.isResponsive() && isSelected(sub) {
			word |= sub.announced.getWord(index)
		}
	}
	return word
}

func (l subscriptionList) countHolders(block BlockIndex) (count int) {
	for _, sub := range l {
		if sub.announced.contains(block) {
			count++
		}
	}
	return count
}

// findMedianHeldCount returns the lower median over the responsive sources at a distance, or 0 without any.
func (l subscriptionList) findMedianHeldCount(at distance) int {
	counts := make([]int, 0, wordBitCount)
	for _, sub := range l {
		if sub.peer.distance == at && sub.stripes != 0 && sub.isResponsive() {
			counts = append(counts, sub.heldCount)
		}
	}
	if len(counts) == 0 {
		return 0
	}
	slices.Sort(counts)
	return counts[(len(counts)-1)/2]
}

// findLargestLocalCount returns the most blocks of stripe that a healthy local worker has announced.
func (l subscriptionList) findLargestLocalCount(stripe int) (count int) {
	for _, sub := range l {
		if sub.peer.distance == distanceLocalWorker && sub.stripes != 0 && sub.plannedHealth == HealthGood {
			count = max(count, sub.announced.counts[stripe])
		}
	}
	return count
}
