package scheduler

import (
	"iter"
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
	// ExpectedBytes is the size of the newest version, from which the first windows are guessed.
	ExpectedBytes int64
	// SiteBytesPerSecond caps the rate at which a site takes in versions; 0 means no cap.
	SiteBytesPerSecond float64
}

// Scheduler is the transfer state of one node. It routes each event to the part
// that it concerns, and decides which version downloads.
type Scheduler struct {
	environment
	members []core.Member
	// versions is in order of urgency.
	versions  []*version
	peers     peerSet
	announcer announcer
	limiter   rateLimiter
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
	s := &Scheduler{environment: environment{
		self:             self,
		random:           rand.New(rand.NewPCG(options.Seed, 0)),
		pipelineDuration: options.PipelineDuration,
		topology:         newTopology(&self, nil),
	}}
	s.peers = peerSet{environment: &s.environment, onReset: s.resetSubscriptions}
	s.announcer = announcer{environment: &s.environment}
	return s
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
	s.limiter.siteBytesPerSecond, s.expectedBytes = state.SiteBytesPerSecond, state.ExpectedBytes
	// A download in the first state may have begun before this process started.
	isRecovering := s.members == nil
	if !slices.Equal(s.members, state.Members) {
		s.members = state.Members
		s.topology = newTopology(&s.self, state.Members)
		s.peers.applyMembership(state.Members)
		s.announcer.applyMembership()
	}
	previous := s.versions
	versions := make([]*version, len(state.Versions))
	for index, key := range state.Versions {
		if versions[index] = s.findVersion(key); versions[index] == nil {
			versions[index] = newVersion(key, &s.announcer, isRecovering)
		}
	}
	s.versions = versions
	for _, v := range previous {
		if !slices.Contains(versions, v) {
			v.close()
		}
	}
}

// Tick runs the timeouts and the periodic work.
func (s *Scheduler) Tick(now time.Duration) {
	s.now = now
	for _, v := range s.versions {
		if v.download != nil {
			v.download.markPeersUsed()
		} else if !v.isComplete() {
			v.download = newDownload(&v.replica, &v.exporter, &s.peers, &s.limiter)
		}
	}
	s.peers.checkLiveness()
	isPreempted := false
	var ownedStripes StripeMask
	for _, v := range s.versions {
		if v.download != nil {
			v.download.isPaused = isPreempted || now < v.health.retryAt
			isPreempted = isPreempted || !v.isStalled(now)
			v.health.observeDownload(v.download)
			v.download.tick(v.getHealth())
			ownedStripes |= v.download.plan.ownedStripes
		}
	}
	s.limiter.refill(now, ownedStripes)
	for _, v := range s.versions {
		if v.download != nil {
			v.download.fillAllWindows()
		}
		v.flushUploads()
	}
}

// SetManifestAvailable reports that the caller holds the verified manifest of
// key, and can serve it.
func (s *Scheduler) SetManifestAvailable(now time.Duration, key VersionKey) {
	s.now = now
	if v := s.findVersion(key); v != nil {
		v.hasManifest, v.progressAt = true, now
		v.flushUploads()
	}
}

// SetInventory reports which blocks of key the store holds. The next Tick acts on it.
func (s *Scheduler) SetInventory(now time.Duration, key VersionKey, inventory Inventory) {
	s.now = now
	if v := s.findVersion(key); v != nil {
		v.applyInventory(inventory)
	}
}

// SetWireSize reports the coded length of a block that arrives by a push. Otherwise peers
// would count each request for it as a plain block, and keep too few in flight.
func (s *Scheduler) SetWireSize(key VersionKey, block BlockIndex, byteCount int) {
	if v := s.findVersion(key); v != nil && int(block) < v.blockCount {
		v.setWireSize(block, newWireSize(byteCount, v.blockBytes))
	}
}

// SetStoreFailed reports that key could not be staged. The node yields its
// stripes until the version is staged or a block is stored.
func (s *Scheduler) SetStoreFailed(now time.Duration, key VersionKey) {
	s.now = now
	if v := s.findVersion(key); v != nil {
		v.recordStoreFailure()
	}
}

// SetPlainOnly reports whether this node can take only plain blocks of key. Such
// a node yields its stripes, so that the blocks cross between sites coded.
func (s *Scheduler) SetPlainOnly(key VersionKey, isPlainOnly bool) {
	if v := s.findVersion(key); v != nil {
		v.isPlainOnly = isPlainOnly
	}
}

// IterateUnavailableBlocks yields the missing blocks of key that no responsive
// source has announced. It yields none while the download progresses.
func (s *Scheduler) IterateUnavailableBlocks(key VersionKey) iter.Seq[BlockIndex] {
	var unavailable blockView
	if d := s.findDownload(key); d != nil && d.replica.isStalled(s.now) {
		unavailable = d.subscriptions.excludeOffered(d.needed.selectStripes(AllStripes), distanceCount)
	}
	return unavailable.iterate(0)
}

// HasSource reports whether a reachable source has a block of an incomplete version.
func (s *Scheduler) HasSource(key VersionKey) bool {
	d := s.findDownload(key)
	return d != nil && slices.ContainsFunc(d.subscriptions, func(sub *subscription) bool { return sub.isAhead(0) })
}

func (s *Scheduler) findVersion(key VersionKey) *version {
	for _, v := range s.versions {
		if v.key == key {
			return v
		}
	}
	return nil
}

func (s *Scheduler) findDownload(key VersionKey) *download {
	if v := s.findVersion(key); v != nil {
		return v.download
	}
	return nil
}
