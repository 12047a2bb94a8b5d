package dispatch

import (
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/routerv1"
	"github.com/gulmora/gulmora/internal/router/balance"
)

// saturationHoldDuration is how long a path counts as saturated after all of its links were congested.
const saturationHoldDuration = 4 * time.Second

// peer is a router of another site, to which this router spills. Dispatcher.mutex guards it.
type peer struct {
	member core.Member
	// links is not empty while the dispatcher lists the peer.
	links     []*peerLink
	demand    balance.LinkDemand
	isDrained bool
	capacity  *routerv1.Capacity
	// reportedStreamCount is countStreams at the arrival of capacity.
	reportedStreamCount int64
	// minRoundTrip covers all links, because one that opens into a full queue never measures less than that queue.
	minRoundTrip time.Duration
	// congestedAt is the last check at which isCongested was true.
	congestedAt time.Time
	// answeredAt is the arrival of the last answer to a probe of any link.
	answeredAt time.Time
}

func (d *Dispatcher) findPeerLocked(member core.Member) *peer {
	for _, listed := range d.peers {
		if listed.member == member {
			return listed
		}
	}
	return nil
}

func (p *peer) applyRegistry(registry *controlv1.Registry) {
	p.isDrained = controlapi.IsDrained(registry, controlapi.FindMember(registry, p.member.Name))
}

func (p *peer) countStreams() (streamCount int64) {
	for _, connected := range p.links {
		streamCount += connected.streamCount.Load()
	}
	return streamCount
}

// getSpareSlots returns the peer's last report for digest, less the streams that
// this router has added since. isReady is false if the peer cannot serve digest.
func (p *peer) getSpareSlots(digest core.Digest, mayUseDraining bool) (slotCount int, isReady bool) {
	if p.isDrained || p.isSilent() {
		return 0, false
	}
	versions := p.capacity.GetVersions()
	if mayUseDraining {
		versions = p.capacity.GetResumableVersions()
	}
	for _, version := range versions {
		if slices.Equal(version.GetDigest(), digest[:]) {
			return int(version.GetSpareSlots() - max(p.countStreams()-p.reportedStreamCount, 0)), true
		}
	}
	return 0, false
}

// chooseLink returns the eligible link whose last request is oldest, or nil. A link
// beyond the demand is used only if all others are silent, so that its streams end and it can close.
func (p *peer) chooseLink(isEligible func(*peerLink) bool) (chosen *peerLink) {
	mayUseSurplus := !slices.ContainsFunc(p.links, func(connected *peerLink) bool { return !connected.isSurplus() && !connected.isSilent() })
	for _, candidate := range p.links {
		isBetter := chosen == nil || candidate.assignedAt.Before(chosen.assignedAt)
		if isBetter && (mayUseSurplus || !candidate.isSurplus()) && !candidate.isSilent() && isEligible(candidate) {
			chosen = candidate
		}
	}
	return chosen
}

// isSilent is false while any link responds. Another link may only have a small share of a saturated path.
func (p *peer) isSilent() bool {
	return !slices.ContainsFunc(p.links, func(connected *peerLink) bool { return !connected.isSilent() })
}

func (p *peer) isCongested() bool {
	return p.chooseLink(func(candidate *peerLink) bool { return !candidate.isCongested() }) == nil
}

// isSaturated reports whether the path limits the rate. Otherwise a burst is queued, and opens
// links, before any of it is delivered.
func (p *peer) isSaturated() bool { return time.Since(p.congestedAt) < saturationHoldDuration }
