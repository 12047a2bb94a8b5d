package scheduler

import (
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
)

const (
	// KeepaliveInterval is the longest time between two pings to a responsive source.
	KeepaliveInterval = 10 * time.Second
	// relayGroupProbeInterval is the silence after which a member of the relay
	// group pings another during a download; probeInterval applies to other sources.
	relayGroupProbeInterval = 250 * time.Millisecond
	probeInterval           = 1500 * time.Millisecond
	// localResponseTimeout and remoteResponseTimeout are the shortest silences
	// after a ping or a dial that make a source suspected.
	localResponseTimeout  = time.Second
	remoteResponseTimeout = 2 * time.Second
	// responseTimeoutFactor scales the response timeout with the block latency,
	// because a Pong queues behind blocks.
	responseTimeoutFactor = 3
	// maxTimeoutDoublingCount limits the backoff of the response timeout.
	maxTimeoutDoublingCount = 6
	// reconnectFactor is the number of response timeouts after which a connection
	// is replaced, so that TCP's retransmission backoff does not outlast a partition.
	reconnectFactor = 5
	// unusedPeerTimeout is how long a connection outlives its last subscription.
	unusedPeerTimeout = 30 * time.Second
)

// peer is the state of the connection to one source, shared by all versions.
type peer struct {
	member   core.Member
	distance distance
	// isStandby keeps the connection open without a subscription.
	isStandby   bool
	isConnected bool
	// isSuspected is set by a failure or a timeout, and cleared by any message.
	isSuspected bool
	// isPingPending is true from a Ping until its Pong; only one is outstanding.
	isPingPending bool
	// probedAt is the time of the last Ping or EffectConnect.
	probedAt time.Duration
	heardAt  time.Duration
	usedAt   time.Duration
	// roundTrip is the shortest recent ping time, or 0 before the first Pong.
	roundTrip    time.Duration
	lastPingTime time.Duration
}

func (p *peer) recordActivity(now time.Duration) {
	p.heardAt = now
	p.isSuspected = false
}

// recordPong lets roundTrip rise only between downloads. During one, a Pong queues
// behind the window, so a longer roundTrip and a larger window would feed each other.
func (p *peer) recordPong(now time.Duration) {
	if !p.isPingPending {
		return
	}
	pingTime := now - p.probedAt
	switch {
	case p.roundTrip == 0 || pingTime < p.roundTrip:
		p.roundTrip = pingTime
	case p.usedAt < p.probedAt:
		p.roundTrip = min(pingTime, p.lastPingTime)
	}
	p.isPingPending, p.lastPingTime = false, pingTime
}

// HandleSourceConnected reports that the connection to source is established.
func (s *Scheduler) HandleSourceConnected(now time.Duration, source core.NodeName) {
	s.now = now
	p := s.findPeer(source)
	if p == nil {
		return
	}
	p.isConnected = true
	s.sendPing(p)
	for _, v := range s.versions {
		if _, sub := s.findSubscription(v.key, p); sub != nil {
			s.sendToSource(p, Subscribe{Version: v.key, Stripes: sub.stripes})
		}
	}
}

// HandleSourceDisconnected reports that the connection to source, or a dial, failed.
func (s *Scheduler) HandleSourceDisconnected(now time.Duration, source core.NodeName) {
	s.now = now
	if p := s.findPeer(source); p != nil {
		s.resetPeer(p)
	}
}

func (s *Scheduler) resetPeer(p *peer) {
	wasConnected := p.isConnected
	p.isConnected, p.isPingPending, p.isSuspected, p.roundTrip = false, false, true, 0
	for _, v := range s.versions {
		if _, sub := s.findSubscription(v.key, p); sub != nil && wasConnected {
			v.resetSubscription(sub)
		}
	}
}

func (s *Scheduler) findPeer(name core.NodeName) *peer {
	for _, p := range s.peers {
		if p.member.Name == name {
			return p
		}
	}
	return nil
}

func (s *Scheduler) ensurePeer(member *core.Member) *peer {
	p := s.findPeer(member.Name)
	if p == nil {
		p = &peer{member: *member, distance: getDistance(&s.self, member), usedAt: s.now}
		s.peers = append(s.peers, p)
		s.connectPeer(p)
	}
	return p
}

func (s *Scheduler) connectPeer(p *peer) {
	p.probedAt = s.now
	s.effects = append(s.effects, Effect{Kind: EffectConnect, Source: &p.member})
}

func (s *Scheduler) disconnectPeer(p *peer) {
	s.resetPeer(p)
	s.effects = append(s.effects, Effect{Kind: EffectDisconnect, Source: &p.member})
}

func (s *Scheduler) reconnectPeer(p *peer) {
	s.disconnectPeer(p)
	s.connectPeer(p)
}

func (s *Scheduler) removePeers(shouldRemove func(*peer) bool) {
	s.peers = slices.DeleteFunc(s.peers, func(p *peer) bool {
		if !shouldRemove(p) {
			return false
		}
		s.disconnectPeer(p)
		for _, v := range s.versions {
			s.removeSubscriptions(v, func(sub *subscription) bool { return sub.peer == p })
		}
		return true
	})
}

// updatePeers applies a change of membership to the connections.
func (s *Scheduler) updatePeers() {
	s.removePeers(func(p *peer) bool { return !slices.Contains(s.members, p.member) })
	for _, p := range s.peers {
		p.isStandby = false
	}
	for _, member := range s.topology.listStandbyPeers() {
		s.ensurePeer(member).isStandby = true
	}
}

func (s *Scheduler) sendPing(p *peer) {
	p.isPingPending, p.probedAt = true, s.now
	s.sendToSource(p, Ping{})
}

// checkPeers closes unused connections, sends pings and applies response timeouts.
func (s *Scheduler) checkPeers() {
	for _, v := range s.versions {
		for _, sub := range v.subscriptions {
			sub.peer.usedAt = s.now
		}
	}
	s.removePeers(func(p *peer) bool { return !p.isStandby && s.now-p.usedAt > unusedPeerTimeout })
	for _, p := range s.peers {
		if p.isConnected && !p.isPingPending {
			if s.isPingDue(p) {
				s.sendPing(p)
			}
			continue
		}
		silence := s.now - max(p.probedAt, p.heardAt)
		if silence <= localResponseTimeout {
			continue
		}
		timeout := s.getResponseTimeout(p)
		p.isSuspected = p.isSuspected || silence > timeout
		if p.isConnected && silence > reconnectFactor*timeout {
			s.reconnectPeer(p)
		}
	}
}

func (s *Scheduler) isPingDue(p *peer) bool {
	if s.now-p.probedAt >= KeepaliveInterval {
		return true
	}
	silence := s.now - p.heardAt
	if p.usedAt != s.now || silence < relayGroupProbeInterval {
		return false
	}
	isPeer := func(worker *core.Member) bool { return worker.Name == p.member.Name }
	return silence >= probeInterval || s.topology.isInRelayGroup() && slices.ContainsFunc(s.topology.local.getRelayGroup(), isPeer)
}

// getResponseTimeout returns the silence after which p is suspected. It doubles
// for each other source in the site of p that was given up with requests in
// flight: if the path is merely slow, every failover adds to its load.
func (s *Scheduler) getResponseTimeout(p *peer) time.Duration {
	timeout := localResponseTimeout
	if p.distance == distanceRemote {
		timeout = remoteResponseTimeout
	}
	abandonedCount := 0
	for _, v := range s.versions {
		for _, sub := range v.subscriptions {
			switch other := sub.peer; {
			case other == p:
				timeout = max(timeout, responseTimeoutFactor*max(v.latencies[p.distance], sub.window.latency))
			case other.distance == distanceRemote && other.member.Site == p.member.Site && sub.stripes == 0 && len(sub.requests) > 0:
				abandonedCount++
			}
		}
	}
	return timeout << min(abandonedCount, maxTimeoutDoublingCount)
}
