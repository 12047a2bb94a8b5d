package scheduler

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
)

// TickInterval is the period of Tick while the scheduler is active.
const TickInterval = 50 * time.Millisecond

// DesiredState is what the fleet asks of a node.
type DesiredState struct {
	// Members is the whole fleet. The scheduler keeps the slice, so the caller must not modify it.
	Members []core.Member
	// Versions are fetched and seeded, the most urgent first.
	Versions []VersionKey
	// SiteBytesPerSecond caps the rate at which a site takes in versions; 0 means no cap.
	SiteBytesPerSecond float64
}

// Scheduler is the transfer state of one node.
type Scheduler struct {
	self             core.Member
	random           *rand.Rand
	pipelineDuration time.Duration
	// now is the time of the call in progress, from an arbitrary origin at or before the first call.
	now      time.Duration
	members  []core.Member
	topology *topology
	// versions is in order of urgency.
	versions         []*version
	peers            []*peer
	feeds            []*feed
	deferredRequests []deferredRequest
	limiter          rateLimiter
	// offloadUntil is the end of the offloadPeriod.
	offloadUntil  time.Duration
	lastRequestID RequestID
	effects       []Effect
}

// Options are the parameters of a Scheduler.
type Options struct {
	// Seed determines every random choice: equal seeds and inputs give equal effects.
	Seed uint64
	// PipelineDuration is how far requests to another site run ahead of the round trip.
	PipelineDuration time.Duration
}

// New returns the scheduler of the node self.
func New(self core.Member, options Options) *Scheduler {
	return &Scheduler{
		self:             self,
		random:           rand.New(rand.NewPCG(options.Seed, 0)),
		pipelineDuration: options.PipelineDuration,
		topology:         newTopology(&self, nil),
	}
}

// TakeEffects returns the pending effects. The slice is valid until the next call of any method.
func (s *Scheduler) TakeEffects() []Effect {
	effects := s.effects
	s.effects = s.effects[:0]
	return effects
}

// IsActive reports whether a download is in progress.
func (s *Scheduler) IsActive() bool {
	return slices.ContainsFunc(s.versions, func(v *version) bool { return !v.isComplete() })
}

// SetDesiredState replaces the membership, the versions and the bandwidth cap.
// The next Tick starts the downloads.
func (s *Scheduler) SetDesiredState(now time.Duration, state DesiredState) {
	s.now = now
	s.limiter.siteBytesPerSecond = state.SiteBytesPerSecond
	isFirstState := s.members == nil
	if !slices.Equal(s.members, state.Members) {
		s.members = state.Members
		s.topology = newTopology(&s.self, state.Members)
		s.updatePeers()
		for _, f := range s.feeds {
			f.acceptsOffers = s.topology.local.isWorkerWithoutDuty(f.subscriber.Name)
		}
	}
	previous := s.versions
	versions := make([]*version, len(state.Versions))
	for index, key := range state.Versions {
		if versions[index] = s.findVersion(key); versions[index] == nil {
			versions[index] = newVersion(key, now)
		}
		versions[index].isPlanStale = true
		if isFirstState {
			// The download may have begun before this process started.
			versions[index].recovery.recordInterruption(now)
		}
	}
	s.versions = versions
	for _, v := range previous {
		if !slices.Contains(versions, v) {
			s.removeSubscriptions(v, func(*subscription) bool { return true })
		}
	}
}

// Tick runs the timeouts and the periodic work.
func (s *Scheduler) Tick(now time.Duration) {
	s.now = now
	s.checkPeers()
	isPreempted := false
	var ownedStripes StripeMask
	for _, v := range s.versions {
		if v.isComplete() {
			continue
		}
		v.isPaused = isPreempted || now < v.retryAt
		isPreempted = isPreempted || !v.isStalled(now)
		s.checkLag(v)
		s.checkRecovery(v)
		s.checkBalance(v)
		s.checkRequests(v)
		s.updateSubscriptions(v)
		ownedStripes |= v.ownedStripes
	}
	s.limiter.refill(now, ownedStripes)
	for _, v := range s.versions {
		s.requestManifest(v)
		s.fillAllWindows(v)
	}
	s.answerDeferredRequests()
	s.flushDueFeeds()
}

// HandleSourceMessage processes an Announcement, Unavailable or Pong from source.
// Any other message, such as a ManifestData whose payload is still arriving,
// only shows that source is responsive.
func (s *Scheduler) HandleSourceMessage(now time.Duration, source core.NodeName, message Message) {
	s.now = now
	p := s.findPeer(source)
	if p == nil {
		return
	}
	p.recordActivity(now)
	switch message := message.(type) {
	case Pong:
		p.recordPong(now)
	case Announcement:
		if v, sub := s.findSubscription(message.Version, p); sub != nil {
			s.handleAnnouncement(v, sub, message)
		}
	case Unavailable:
		if v, sub := s.findSubscription(message.Version, p); sub != nil {
			s.handleUnavailable(v, sub, message.ID)
		}
	}
}

func (s *Scheduler) findVersion(key VersionKey) *version {
	for _, v := range s.versions {
		if v.key == key {
			return v
		}
	}
	return nil
}

func (s *Scheduler) findSubscription(key VersionKey, p *peer) (*version, *subscription) {
	v := s.findVersion(key)
	if v == nil {
		return nil, nil
	}
	for _, sub := range v.subscriptions {
		if sub.peer == p {
			return v, sub
		}
	}
	return v, nil
}

func (s *Scheduler) sendToSource(p *peer, message Message) {
	if p.isConnected {
		s.effects = append(s.effects, Effect{Kind: EffectSendToSource, Source: &p.member, Message: message})
	}
}

func (s *Scheduler) sendToSubscriber(subscriber SubscriberID, message Message) {
	s.effects = append(s.effects, Effect{Kind: EffectSendToSubscriber, Subscriber: subscriber, Message: message})
}
