package scheduler

import (
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
)

// presumptionFactor is the number of response timeouts, from the start of a download,
// for which a source that does not yet need the version still counts as healthy.
const presumptionFactor = 2

// download keeps the subscriptions of an incomplete replica in line with its plan.
// Its requester fetches the blocks.
type download struct {
	requester
	startedAt time.Duration
	// isPlanStale is true if a source has changed in a way that its health does not show.
	isPlanStale   bool
	manifestFetch manifestFetch
}

func newDownload(r *replica, exports *exporter, peers *peerSet, limiter *rateLimiter) *download {
	d := &download{startedAt: peers.now, requester: requester{
		picker:  picker{environment: peers.environment, pacer: pacer{exporter: exports}},
		replica: r, peers: peers, limiter: limiter, latencies: initialLatencies,
	}}
	d.addMissingBlocks()
	return d
}

func (d *download) markPeersUsed() {
	for _, sub := range d.subscriptions {
		sub.peer.usedAt = d.now
	}
}

func (d *download) tick(health Health) {
	d.progress.setCount(d.now, d.replica.countSecuredBlocks())
	d.pacer.observeSites(d.now, &d.progress, d.subscriptions.findMedianHeldCount(distanceRemote))
	d.expireRequests()
	d.updatePlan(health)
	d.manifestFetch.requestIfDue(d)
}

func (d *download) getPlanInput(health Health) planInput {
	input := d.plan.planInput
	input.topology, input.health = d.topology, health
	input.hasYielded = input.hasYielded || health != HealthGood
	isStalled := d.replica.isStalled(d.now) && d.now-d.startedAt >= stallTimeout
	input.hasStalled = input.hasStalled || isStalled && d.replica.isStaged()
	if isStalled && !d.isPaused && d.topology.rank < 0 {
		// All versions search the same workers at a time, and so share the connections.
		input.searchRound = int(d.now / stallTimeout)
	}
	input.isHelping = input.isHelping || d.needsHelp()
	return input
}

func (d *download) needsHelp() bool {
	isStripeFinished := d.replica.isStaged() && d.needed.getStripes()|d.replica.pending.getStripes() != AllStripes
	return d.plan.ownedStripes != 0 && isStripeFinished && !d.pacer.hasSurplus(d.plan.ownedStripes) &&
		d.progress.isMuchSlowerThan(d.progress.peakRate) && d.progress.isFarBehind(d.progress.count+d.needed.countBlocks())
}

func (d *download) updatePlan(health Health) {
	input := d.getPlanInput(health)
	hasHealthChanged := func(sub *subscription) bool { return sub.plannedHealth != sub.getHealth(d.now) }
	if !d.isPlanStale && input == d.plan.planInput && !slices.ContainsFunc(d.subscriptions, hasHealthChanged) {
		return
	}
	previousCount := len(d.subscriptions)
	d.plan = (&planner{plan: plan{planInput: input}, self: d.self.Name, now: d.now, ensureSubscription: d.ensureSubscription}).computePlan()
	for index, sub := range d.subscriptions {
		stripes, isPlanned := d.plan.assignedStripes[sub]
		sub.assignedStripes, sub.plannedHealth = stripes, sub.getHealth(d.now)
		if stripes != 0 && input.isHelping {
			stripes = AllStripes
		}
		if isPlanned && (index >= previousCount || stripes != sub.stripes) {
			d.subscribeToStripes(sub, stripes)
		}
	}
	d.removeSubscriptions(func(sub *subscription) bool {
		_, isPlanned := d.plan.assignedStripes[sub]
		return !isPlanned
	})
	d.isPlanStale = false
}

func (d *download) subscribeToStripes(sub *subscription, stripes StripeMask) {
	sub.stripes = stripes
	windowBytes := 0
	if stripes != 0 && sub.peer.distance == distanceRemote && d.progress.count == 0 && len(d.topology.local.origins) == 0 {
		windowBytes = d.getInitialWindowBytes()
		sub.window.productBytes = float64(windowBytes)
	}
	d.requestFromSource(sub.peer, Subscribe{Version: d.replica.key, Stripes: stripes}, windowBytes)
}

func (d *download) ensureSubscription(member *core.Member) *subscription {
	source := d.peers.ensurePeer(member)
	sub := d.subscriptions.find(source)
	if sub == nil {
		sub = &subscription{peer: source}
		if d.topology.rank >= 0 {
			// An origin presumes nothing, because it needs versions that no worker does.
			sub.isAwaitingStatus, sub.presumedHealthyUntil = true, d.startedAt+presumptionFactor*source.getBaseTimeout()
		}
		d.subscriptions = append(d.subscriptions, sub)
	}
	return sub
}

// resetSubscription forgets everything that the source said on a lost connection.
func (d *download) resetSubscription(sub *subscription) {
	for _, pending := range sub.requests {
		d.releaseBlock(pending)
	}
	*sub = subscription{peer: sub.peer, stripes: sub.stripes, assignedStripes: sub.assignedStripes}
	d.isPlanStale = true
	if d.manifestFetch.source == sub {
		d.manifestFetch.source = nil
	}
}

func (d *download) removeSubscriptions(shouldRemove func(*subscription) bool) {
	for _, sub := range d.subscriptions {
		if shouldRemove(sub) {
			d.sendToSource(sub.peer, Unsubscribe{Version: d.replica.key})
			d.resetSubscription(sub)
		}
	}
	d.subscriptions = slices.DeleteFunc(d.subscriptions, shouldRemove)
}

func (d *download) handleAnnouncement(source *peer, announcement Announcement, health Health) {
	sub := d.subscriptions.find(source)
	if sub == nil {
		return
	}
	d.isPlanStale = d.isPlanStale || announcement.Status.HasYielded != sub.status.HasYielded
	sub.status, sub.heldCount, sub.isAwaitingStatus = announcement.Status, int(announcement.HeldCount), false
	for index, block := range announcement.Blocks {
		sub.announced.add(block)
		sub.unrequested.add(block)
		if announcement.Sizes != nil && !d.replica.held.contains(block) {
			d.replica.setWireSize(block, announcement.Sizes[index])
		}
	}
	if d.isPlanStale || sub.plannedHealth != sub.getHealth(d.now) {
		d.updatePlan(health)
	}
	d.manifestFetch.requestIfDue(d)
	d.fillWindow(sub)
}
