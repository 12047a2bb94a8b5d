// Package spill holds a router's state of the routers of other sites: their spare
// slots, and the condition of the connections to them. It has no I/O and reads no clock.
//
// The caller's duties, in order:
//
//  1. Keep Path.CountNeededLinks connections open, and pass each to Path.AddLink.
//  2. Call Path.Tick periodically, and send the probes that it returns.
//  3. Pass each Capacity that arrives to Link.RecordCapacity.
//  4. Call Link.RecordRequest before a link carries a request.
package spill

import (
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/routerv1"
)

// saturationHoldDuration is how long a path counts as saturated after all of its links were congested.
const saturationHoldDuration = 4 * time.Second

// lateHeartbeatDuration exceeds the interval of the heartbeats of a router that has streams.
const lateHeartbeatDuration = 350 * time.Millisecond

// PathState is the condition of all connections to one router.
type PathState uint8

const (
	// PathOpen has a link in LinkOpen.
	PathOpen PathState = iota
	// PathCongested has links that respond, and none is open.
	PathCongested
	// PathSilent has no link that responds. One silent link may only have a small share of a saturated path.
	PathSilent
)

// Path is the connections to one router of another site. The zero value has none.
// It is not safe for concurrent use, and neither are its links.
type Path[C Connection] struct {
	// IsDrained withdraws the router's offer.
	IsDrained bool
	// IsRetired means that ListPeers no longer has the router. It gets no request, so that its links can close.
	IsRetired bool

	links    []*Link[C]
	demand   linkDemand
	capacity *routerv1.Capacity
	// reportedStreamCount is countStreams at the arrival of capacity.
	reportedStreamCount int
	// minRoundTrip covers all links, because one that opens into a full queue never measures less than that queue.
	minRoundTrip time.Duration
	// congestedAt is the last tick in PathCongested.
	congestedAt time.Time
	// answeredAt is the arrival of the last answer to a probe of any link.
	answeredAt     time.Time
	nextTransferAt time.Time
}

// AddLink adds the connection with index. The caller sends its first probe.
// silenceTimeout is the least time without a byte that makes it LinkSilent.
func (p *Path[C]) AddLink(connection C, index int, silenceTimeout time.Duration, now time.Time) *Link[C] {
	added := &Link[C]{Connection: connection, Index: index, path: p, silenceTimeout: silenceTimeout}
	added.startProbe(now)
	p.links = append(p.links, added)
	return added
}

// RemoveLink removes a closed connection.
func (p *Path[C]) RemoveLink(removed *Link[C]) {
	p.links = slices.DeleteFunc(p.links, func(listed *Link[C]) bool { return listed == removed })
}

// ListLinks returns the links, oldest first. The result is valid until the next AddLink or RemoveLink.
func (p *Path[C]) ListLinks() []*Link[C] { return p.links }

// CountNeededLinks returns the number of connections that should take requests, at least 1 unless the path is retired.
func (p *Path[C]) CountNeededLinks() int {
	if p.IsRetired {
		return 0
	}
	return p.demand.countLinks()
}

func (p *Path[C]) takesRequests(now time.Time) bool {
	return !p.IsDrained && !p.IsRetired && !p.isSilent(now)
}

// GetState returns the path's condition at now.
func (p *Path[C]) GetState(now time.Time) PathState {
	switch {
	case p.isSilent(now):
		return PathSilent
	case p.ChooseLink(now, LinkOpen, nil) == nil:
		return PathCongested
	default:
		return PathOpen
	}
}

func (p *Path[C]) isSilent(now time.Time) bool {
	return !slices.ContainsFunc(p.links, func(listed *Link[C]) bool { return listed.GetState(now) != LinkSilent })
}

// SeemsFrozen reports whether no link is open, and each has gone from prompt answers to missing a heartbeat. It precedes PathSilent by about a second.
func (p *Path[C]) SeemsFrozen(now time.Time) bool {
	return p.GetState(now) != PathOpen && !slices.ContainsFunc(p.links, func(listed *Link[C]) bool {
		return listed.roundTrip > p.minRoundTrip+MaxQueueingDelay/2 || listed.Connection.GetSilence() < lateHeartbeatDuration
	})
}

// isSaturated reports whether the path limits the rate. Otherwise a burst is queued, and opens
// links, before any of it is delivered.
func (p *Path[C]) isSaturated(now time.Time) bool {
	return now.Sub(p.congestedAt) < saturationHoldDuration
}

// HasAnsweredSince reports whether any probe was answered at or after instant.
func (p *Path[C]) HasAnsweredSince(instant time.Time) bool { return !p.answeredAt.Before(instant) }

// Tick updates the saturation and the demand for links, and returns the connections that must send a probe.
// needsFreshOffer keeps the first link probing although it has no streams.
func (p *Path[C]) Tick(now time.Time, needsFreshOffer bool) (probed []C) {
	if p.GetState(now) == PathCongested {
		p.congestedAt = now
	}
	p.demand.releaseLinks(now)
	for _, listed := range p.links {
		if listed.isProbeDue(now, needsFreshOffer && listed.Index == 0) {
			listed.startProbe(now)
			probed = append(probed, listed.Connection)
		}
	}
	return probed
}

// ChooseLink returns the link whose last request is oldest, among those that are in worstState or a
// better one and that isEligible, unless nil, accepts. It returns nil if there is none. A link beyond
// the demand is used only if all others are silent, so that its streams end and it can close.
func (p *Path[C]) ChooseLink(now time.Time, worstState LinkState, isEligible func(*Link[C]) bool) (chosen *Link[C]) {
	mayUseSurplus := !slices.ContainsFunc(p.links, func(listed *Link[C]) bool { return !listed.isSurplus() && listed.GetState(now) != LinkSilent })
	for _, candidate := range p.links {
		isBetter := chosen == nil || candidate.assignedAt.Before(chosen.assignedAt)
		if isBetter && (mayUseSurplus || !candidate.isSurplus()) && candidate.GetState(now) <= worstState && (isEligible == nil || isEligible(candidate)) {
			chosen = candidate
		}
	}
	return chosen
}

func (p *Path[C]) countStreams() (streamCount int) {
	for _, listed := range p.links {
		streamCount += listed.Connection.CountStreams()
	}
	return streamCount
}

// GetSpareSlots returns the router's last offer for purpose and digest, less the streams that
// this router has added since. isOffered is false if the router cannot serve digest.
func (p *Path[C]) GetSpareSlots(now time.Time, digest core.Digest, purpose Purpose) (slotCount int, isOffered bool) {
	offeredCount, isOffered := findOfferedSlots(p.capacity, digest, purpose)
	if !isOffered || !p.takesRequests(now) {
		return 0, false
	}
	return int(offeredCount) - max(p.countStreams()-p.reportedStreamCount, 0), true
}

// HasLastingOffer reports whether the router offers any version for new requests, full or not, and is not about to stop.
func (p *Path[C]) HasLastingOffer() bool {
	return len(p.capacity.GetVersions()) > 0 && !p.capacity.GetIsAboutToStop()
}

// ListVersions returns the versions for which the router takes new requests.
func (p *Path[C]) ListVersions(now time.Time) (digests []core.Digest) {
	if !p.takesRequests(now) {
		return nil
	}
	for _, version := range p.capacity.GetVersions() {
		if digest, err := core.DigestFromBytes(version.GetDigest()); err == nil {
			digests = append(digests, digest)
		}
	}
	return digests
}

// CanRelay reports whether the router can pass requests for digest on to a third site, which must be in its region if isRegional.
func (p *Path[C]) CanRelay(now time.Time, digest core.Digest, isRegional bool) bool {
	digests := p.capacity.GetRelayedDigests()
	if isRegional {
		digests = p.capacity.GetRegionalRelayedDigests()
	}
	isListed := slices.ContainsFunc(digests, func(listed []byte) bool { return slices.Equal(listed, digest[:]) })
	return isListed && p.takesRequests(now)
}
