package dispatch

import (
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/routerv1"
	"github.com/gulmora/gulmora/internal/router/spill"
)

// peer is a router of another site, to which this router spills.
type peer struct {
	member core.Member
	// path has a link while the pool lists the peer.
	path spill.Path[*upstream]
}

func (p *peer) applyRegistry(registry *controlv1.Registry) {
	p.path.IsDrained = controlapi.IsDrained(registry, controlapi.FindMember(registry, p.member.Name))
}

// peerPool is the connected peers. It performs the effects of their paths. scheduler.mutex guards it.
type peerPool struct {
	members   []*peer
	selection peerSelection
	// linksChanged is notified when the needed links may have changed.
	linksChanged wakeup.Signal
	// The buffers of choosePeer.
	candidates      []*spill.Link[*upstream]
	candidateOffers []spill.Peer
}

func sendProbe(connection *upstream) { connection.client.SendState(&routerv1.Probe{}) }

func (p *peerPool) addLink(added *upstream, index int, registry *controlv1.Registry, now time.Time) {
	position := slices.IndexFunc(p.members, func(listed *peer) bool { return listed.member == added.member })
	if position < 0 {
		position, p.members = len(p.members), append(p.members, &peer{member: added.member})
		p.members[position].applyRegistry(registry)
	}
	added.spillLink = p.members[position].path.AddLink(added, index, added.silenceTimeout, now)
	sendProbe(added)
}

func (p *peerPool) removeLink(removed *upstream) {
	removed.spillLink.GetPath().RemoveLink(removed.spillLink)
	p.members = slices.DeleteFunc(p.members, func(listed *peer) bool { return len(listed.path.ListLinks()) == 0 })
	p.linksChanged.Notify()
}

// hasVersion reports whether any peer, full or not, can serve digest for region.
func (p *peerPool) hasVersion(digest core.Digest, region core.RegionName, now time.Time) bool {
	return slices.ContainsFunc(p.members, func(listed *peer) bool {
		_, isOffered := listed.path.GetSpareSlots(now, digest, spill.PurposeStart)
		return isOffered && listed.mayReceive(region)
	})
}

// choosePeer returns a link that is about to carry request, to a peer with spare slots for purpose, or nil.
func (p *peerPool) choosePeer(request *slotRequest, purpose spill.Purpose) *upstream {
	if !request.mayUsePeer {
		return nil
	}
	p.candidates, p.candidateOffers = p.candidates[:0], p.candidateOffers[:0]
	for _, listed := range p.members {
		spareSlotCount, _ := listed.path.GetSpareSlots(request.now, request.digest, purpose)
		if spareSlotCount <= 0 {
			continue
		}
		if eligible := listed.chooseLink(request); eligible != nil {
			p.candidates = append(p.candidates, eligible)
			p.candidateOffers = append(p.candidateOffers, spill.Peer{SpareSlotCount: spareSlotCount, RoundTrip: eligible.GetRoundTrip()})
		}
	}
	index, ok := spill.ChoosePeer(p.candidateOffers)
	if !ok {
		return nil
	}
	return p.useLink(p.candidates[index], request)
}

// canRelay reports whether any peer reaches a site with digest.
func (p *peerPool) canRelay(digest core.Digest, now time.Time) bool {
	return slices.ContainsFunc(p.members, func(listed *peer) bool { return listed.path.CanRelay(now, digest, false) })
}

// chooseRelay returns a link to the nearest peer that can pass request on to a third site, or nil.
func (p *peerPool) chooseRelay(request *slotRequest) *upstream {
	var chosen *spill.Link[*upstream]
	for _, listed := range p.members {
		if !listed.path.CanRelay(request.now, request.digest, request.region != "") {
			continue
		}
		if eligible := listed.chooseLink(request); eligible != nil && (chosen == nil || eligible.GetRoundTrip() < chosen.GetRoundTrip()) {
			chosen = eligible
		}
	}
	if chosen == nil {
		return nil
	}
	return p.useLink(chosen, request)
}

// chooseShorterQueue returns a link to the full peer whose requests wait least, if that is well below waitDuration, or nil.
func (p *peerPool) chooseShorterQueue(request *slotRequest, waitDuration time.Duration) *upstream {
	if !request.mayUsePeer || request.purpose != spill.PurposeStart || request.maxRoundTrip < 2*spill.TransferTimeout {
		return nil
	}
	var chosen *spill.Link[*upstream]
	var highestGain time.Duration
	for _, listed := range p.members {
		gain := listed.path.GetTransferGain(request.now, request.digest, waitDuration)
		if gain <= highestGain {
			continue
		}
		if eligible := listed.chooseLink(request); eligible != nil {
			chosen, highestGain = eligible, gain
		}
	}
	if chosen == nil {
		return nil
	}
	chosen.GetPath().RecordTransfer(request.now, request.digest, len(p.members))
	return p.useLink(chosen, request)
}

func (p *peer) chooseLink(request *slotRequest) *spill.Link[*upstream] {
	return p.path.ChooseLink(request.now, getWorstLinkState(request), func(candidate *spill.Link[*upstream]) bool {
		return request.acceptsUpstream(candidate.Connection) && candidate.GetRoundTrip() <= request.maxRoundTrip
	})
}

func (p *peerPool) useLink(chosen *spill.Link[*upstream], request *slotRequest) *upstream {
	effects := chosen.RecordRequest(request.now, request.byteCount, request.isRetry)
	if effects.SendsProbe {
		sendProbe(chosen.Connection)
	}
	if effects.NeedsLinks {
		p.linksChanged.Notify()
	}
	return chosen.Connection
}

// getWorstLinkState prefers a slow resumption to none, but lets only its first attempt join a backlog.
func getWorstLinkState(request *slotRequest) spill.LinkState {
	switch {
	case request.purpose != spill.PurposeResumption:
		return spill.LinkOpen
	case request.hasFailedAtPeer:
		return spill.LinkCongested
	default:
		return spill.LinkFull
	}
}

// probePeers sends the probes that are due, closes unused links, and returns the links of silent peers.
func (p *peerPool) probePeers(now time.Time, needsFreshOffers bool) (silent []*upstream) {
	for _, listed := range p.members {
		isSilent := listed.path.GetState(now) == spill.PathSilent
		for _, probed := range listed.path.Tick(now, needsFreshOffers) {
			sendProbe(probed)
		}
		for _, connected := range listed.path.ListLinks() {
			if isSilent {
				silent = append(silent, connected.Connection)
			}
			if connected.IsUnused() {
				p.linksChanged.Notify()
			}
		}
	}
	return silent
}

// linkKey identifies one of the connections to an upstream member. A worker has only index 0.
type linkKey struct {
	member core.Member
	index  int
}

// addLinks adds to keys the links that selected need, and those to any of registered that have streams. It retires the other peers.
func (p *peerPool) addLinks(keys map[linkKey]bool, selected, registered []core.Member) {
	for _, member := range selected {
		keys[linkKey{member: member}] = true
	}
	for _, listed := range p.members {
		listed.path.IsRetired = !keys[linkKey{member: listed.member}]
		for index := range listed.path.CountNeededLinks() {
			keys[linkKey{listed.member, index}] = true
		}
		for _, connected := range listed.path.ListLinks() {
			if !connected.IsUnused() && slices.Contains(registered, listed.member) {
				keys[linkKey{listed.member, connected.Index}] = true
			}
		}
	}
}
