package dispatch

import (
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/router/spill"
)

const (
	// firstAnswerTimeout allows for a handshake and a probe at a round trip of 250 ms. The kernel of a frozen peer still accepts connections.
	firstAnswerTimeout = 1500 * time.Millisecond
	// peerRecoveryDuration is how long a replaced peer must be usable before its replacement retires.
	peerRecoveryDuration = 3 * time.Second
)

// peerSelection decides which routers of other sites this one keeps links to. scheduler.mutex guards it.
type peerSelection struct {
	selected map[core.Member]*selectedPeer
	// unleasedAt is the last check at which this router had no lease.
	unleasedAt time.Time
}

type selectedPeer struct {
	// siteHasWorkers means that the peer should offer a version.
	siteHasWorkers bool
	// answerDeadline is zero once the peer has answered.
	answerDeadline time.Time
	// isReplaced means that the next router of its site is selected too. The peer keeps its link, and takes what requests it can.
	isReplaced bool
	unusableAt time.Time
}

// listRouters omits each one's region, whose registration must not close a link.
func listRouters(registry *controlv1.Registry) []core.Member {
	routers := controlapi.ListMembers(registry, core.RoleRouter)
	for index := range routers {
		routers[index].Region = ""
	}
	return routers
}

// selectPeers returns spill.ListPeers for the router self, and forgets every other peer. In a site of
// self's region, a router that lacks the region does not count, because it takes no regional request.
func (s *peerSelection) selectPeers(registry *controlv1.Registry, self core.Member, now time.Time) []core.Member {
	isInRegion := map[core.SiteName]bool{}
	for _, router := range controlapi.ListMembers(registry, core.RoleRouter) {
		isInRegion[router.Site] = isInRegion[router.Site] || self.Region != "" && router.Region == self.Region
	}
	peers := spill.ListPeers(listRouters(registry), self.Name, self.Site, func(router core.Member) bool {
		known, entry := s.selected[router], controlapi.FindMember(registry, router.Name)
		return (known == nil || !known.isReplaced) && !controlapi.IsDrained(registry, entry) && (!isInRegion[router.Site] || controlapi.HasRegion(entry))
	})
	workerSites, earlier := map[core.SiteName]bool{}, s.selected
	for _, worker := range controlapi.ListMembers(registry, core.RoleWorker) {
		workerSites[worker.Site] = true
	}
	s.selected = make(map[core.Member]*selectedPeer, len(peers))
	for _, member := range peers {
		if s.selected[member] = earlier[member]; earlier[member] == nil {
			s.selected[member] = &selectedPeer{answerDeadline: now.Add(firstAnswerTimeout)}
		}
		s.selected[member].siteHasWorkers = workerSites[member.Site]
	}
	return peers
}

// postponeDeadlines keeps a peer from being replaced because its handshake waits behind this router's others.
func (s *peerSelection) postponeDeadlines(now time.Time) {
	for _, known := range s.selected {
		if !known.answerDeadline.IsZero() {
			known.answerDeadline = now.Add(firstAnswerTimeout)
		}
	}
}

// replacePeer records that member is unusable at now, and reports whether the selection must change.
func (s *peerSelection) replacePeer(member core.Member, now time.Time) (hasChanged bool) {
	known := s.selected[member]
	if known == nil {
		return false
	}
	hasChanged, known.isReplaced, known.unusableAt = !known.isReplaced, true, now
	return hasChanged
}

// checkPeers replaces each peer that seems frozen or is about to stop, or that offers no version because it has lost its lease or its workers.
// A congested one stays: more links would only divide a saturated path, until they time out (journal/mesh-and-start.md).
// It reports whether the selection must change. Until this router has had its lease for peerRecoveryDuration, only a failed link replaces a peer,
// so that a starting fleet keeps few links.
func (s *peerSelection) checkPeers(connected []*peer, hasLease bool, now time.Time) (hasChanged bool) {
	if !hasLease {
		s.unleasedAt = now
	}
	isStarting := now.Sub(s.unleasedAt) < peerRecoveryDuration
	for member, known := range s.selected {
		isUsable := false
		if index := slices.IndexFunc(connected, func(listed *peer) bool { return listed.member == member }); index >= 0 && connected[index].path.GetState(now) != spill.PathSilent {
			path := &connected[index].path
			known.answerDeadline = time.Time{}
			isUsable = isStarting || !path.SeemsFrozen(now) && (path.HasLastingOffer() || !known.siteHasWorkers)
		}
		switch {
		case !isUsable && (known.isReplaced || !isStarting && now.After(known.answerDeadline)):
			hasChanged = s.replacePeer(member, now) || hasChanged
		case known.isReplaced && now.Sub(known.unusableAt) >= peerRecoveryDuration:
			known.isReplaced, hasChanged = false, true
		}
	}
	return hasChanged
}
