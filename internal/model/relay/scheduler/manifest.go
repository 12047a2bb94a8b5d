package scheduler

import (
	"cmp"
	"slices"
	"time"
)

// manifestFetch is the latest request for a version's manifest.
type manifestFetch struct {
	// source is nil if no request is in progress.
	source       *subscription
	requestedAt  time.Duration
	timeoutCount int
}

// requestIfDue asks the nearest source for the manifest, unless a request is in
// progress. Each timeout lengthens the next one.
func (f *manifestFetch) requestIfDue(d *download) {
	if d.replica.hasManifest {
		return
	}
	if f.source != nil && canSupplyManifest(d, f.source) {
		if d.now-f.requestedAt < time.Duration(presumptionFactor+f.timeoutCount)*f.source.peer.getBaseTimeout() {
			return
		}
		f.timeoutCount++
	}
	f.source = nil
	sources := slices.DeleteFunc(slices.Clone(d.subscriptions), func(sub *subscription) bool { return !canSupplyManifest(d, sub) })
	if len(sources) == 0 {
		return
	}
	f.source, f.requestedAt = slices.MinFunc(sources, func(a, b *subscription) int {
		return cmp.Or(cmp.Compare(a.peer.distance, b.peer.distance), cmp.Compare(a.peer.RoundTrip, b.peer.RoundTrip))
	}), d.now
	if f.timeoutCount > 0 {
		// Retries choose at random, so that no set of faulty sources is asked forever.
		f.source = sources[d.random.IntN(len(sources))]
	}
	d.sendToSource(f.source.peer, ManifestRequest{Version: d.replica.key})
}

// canSupplyManifest lets only the owner of stripe 0 ask another site. It asks a site with
// an origin before that has announced anything, which saves a round trip.
func canSupplyManifest(d *download, sub *subscription) bool {
	source := sub.peer
	if source.distance == distanceRemote && !d.plan.ownedStripes.containsStripe(0) {
		return false
	}
	if sub.isAwaitingStatus {
		return source.isConnected && !source.isSuspected && len(d.topology.local.origins) == 0 && d.topology.hasOrigin(source.member.Site)
	}
	return sub.isResponsive() && sub.status.HasManifest
}
