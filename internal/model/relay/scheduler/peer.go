package scheduler

import (
	"cmp"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
)

const (
	// KeepaliveInterval is the time between two pings to a source that no download uses.
	KeepaliveInterval = 10 * time.Second
	// PingInterval replaces it during a download, and relayGroupPingInterval
	// between two members of a relay group.
	PingInterval           = time.Second
	relayGroupPingInterval = PingInterval / 4
	// localResponseTimeout and remoteResponseTimeout are the shortest silences
	// after a ping or a dial that make a source suspected.
	localResponseTimeout  = time.Second
	remoteResponseTimeout = 2 * time.Second
	// responseTimeoutFactor scales the response timeout with the block latency,
	// because a Pong queues behind blocks.
	responseTimeoutFactor = 3
	// reconnectFactor is the number of response timeouts after which a connection
	// is replaced, so that TCP's retransmission backoff does not outlast a partition.
	reconnectFactor = 5
	// unusedPeerTimeout is how long a connection outlives its last subscription.
	unusedPeerTimeout = 3 * KeepaliveInterval
)

// Path is what the scheduler and its caller know of the network path to a source.
type Path struct {
	// RoundTrip is the shortest recent ping time, or 0 before the first Pong.
	RoundTrip    time.Duration
	LastPingTime time.Duration
	// Latency is the moving average of the time from a request to its block, or 0 between downloads.
	Latency time.Duration
	// ExtraConnectionCount is set by the caller: the number of connections beyond
	// the first that need a request in flight to reach the path's rate.
	ExtraConnectionCount int
}

// peer is a node from which this node may download, in any version.
type peer struct {
	Path
	member   core.Member
	distance distance
	// isStandby keeps the connection open without a subscription.
	isStandby bool
	// isInRelayGroup is true if both this node and the peer are in the local relay group.
	isInRelayGroup bool
	isConnected    bool
	// isSuspected is set by a failure or a timeout, and cleared by any message.
	isSuspected bool
	// isPingPending is true from a Ping until its Pong; only one is outstanding.
	isPingPending bool
	// probedAt is the time of the last Ping or EffectConnect.
	probedAt       time.Duration
	lastReceivedAt time.Duration
	usedAt         time.Duration
	lastRequestID  RequestID
}

func (p *peer) recordActivity(now time.Duration) { p.lastReceivedAt, p.isSuspected = now, false }

// recordPong lets RoundTrip rise only between downloads. During one, a Pong queues
// behind the window, so a longer RoundTrip and a larger window would feed each other.
func (p *peer) recordPong(now time.Duration) {
	if !p.isPingPending {
		return
	}
	pingTime := now - p.probedAt
	if p.usedAt < p.probedAt {
		p.RoundTrip, p.Latency = p.LastPingTime, 0
	}
	p.RoundTrip = min(cmp.Or(p.RoundTrip, pingTime), pingTime)
	p.isPingPending, p.LastPingTime = false, pingTime
}

func (p *peer) getBaseTimeout() time.Duration {
	if p.distance == distanceRemote {
		return remoteResponseTimeout
	}
	return localResponseTimeout
}

// getResponseTimeout returns the silence after which p is suspected.
func (p *peer) getResponseTimeout() time.Duration {
	return max(p.getBaseTimeout(), responseTimeoutFactor*p.Latency)
}

func (p *peer) getPingInterval(now time.Duration) time.Duration {
	switch {
	case p.usedAt != now:
		return KeepaliveInterval
	case p.isInRelayGroup:
		return relayGroupPingInterval
	default:
		return PingInterval
	}
}

func (p *peer) allocateRequestID() RequestID {
	p.lastRequestID = max(p.lastRequestID+1, BatchRequestID+1)
	return p.lastRequestID
}

// peerSet opens and closes the connections to peers, and detects their failures.
type peerSet struct {
	*environment
	peers []*peer
	// onReset is called when an established connection has ended.
	onReset func(*peer)
}

func (s *peerSet) findPeer(name core.NodeName) *peer {
	for _, p := range s.peers {
		if p.member.Name == name {
			return p
		}
	}
	return nil
}

func (s *peerSet) ensurePeer(member *core.Member) *peer {
	p := s.findPeer(member.Name)
	if p == nil {
		p = &peer{member: *member, distance: getDistance(&s.self, member), usedAt: s.now}
		s.peers = append(s.peers, p)
		s.connectPeer(p)
	}
	return p
}

func (s *peerSet) connectPeer(p *peer) {
	p.probedAt = s.now
	s.effects = append(s.effects, Effect{Kind: EffectConnect, Source: &p.member, Path: &p.Path})
}

func (s *peerSet) disconnectPeer(p *peer) {
	s.resetPeer(p)
	s.effects = append(s.effects, Effect{Kind: EffectDisconnect, Source: &p.member})
}

func (s *peerSet) reconnectPeer(p *peer) {
	s.disconnectPeer(p)
	s.connectPeer(p)
}

func (s *peerSet) handleConnected(p *peer) {
	p.isConnected = true
	s.sendPing(p)
}

func (s *peerSet) resetPeer(p *peer) {
	wasConnected := p.isConnected
	p.isConnected, p.isPingPending, p.isSuspected, p.Path = false, false, true, Path{}
	if wasConnected {
		s.onReset(p)
	}
}

func (s *peerSet) removePeers(shouldRemove func(*peer) bool) {
	for _, p := range s.peers {
		if shouldRemove(p) {
			s.disconnectPeer(p)
		}
	}
	s.peers = slices.DeleteFunc(s.peers, shouldRemove)
}

func (s *peerSet) applyMembership(members []core.Member) {
	s.removePeers(func(p *peer) bool { return !slices.Contains(members, p.member) })
	for _, p := range s.peers {
		p.isStandby, p.isInRelayGroup = false, false
	}
	for _, member := range s.topology.listStandbyPeers() {
		s.ensurePeer(member).isStandby = true
	}
	for _, member := range s.topology.listGroupPeers() {
		s.ensurePeer(member).isInRelayGroup = true
	}
}

func (s *peerSet) sendPing(p *peer) {
	p.isPingPending, p.probedAt = true, s.now
	s.sendToSource(p, Ping{})
}

// checkLiveness closes unused connections, sends pings and applies response timeouts.
func (s *peerSet) checkLiveness() {
	s.removePeers(func(p *peer) bool { return !p.isStandby && s.now-p.usedAt > unusedPeerTimeout })
	for _, p := range s.peers {
		silence, timeout := s.now-max(p.probedAt, p.lastReceivedAt), p.getResponseTimeout()
		switch {
		case p.isConnected && !p.isPingPending:
			if s.now-p.probedAt >= p.getPingInterval(s.now) {
				s.sendPing(p)
			}
		case p.isConnected && silence > reconnectFactor*timeout:
			s.reconnectPeer(p)
		case silence > timeout:
			p.isSuspected = true
		}
	}
}
