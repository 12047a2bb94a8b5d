package relay

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/starvation"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/model/blockcoder"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/relay/scheduler"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/net/transport"
	"github.com/gulmora/gulmora/internal/node"
)

const (
	// protocolName is the ALPN name. Its suffix is the version of the wire format.
	protocolName = "gulmora-relay/5"
	// idleTickInterval is the period of the scheduler's Tick between downloads.
	idleTickInterval = 500 * time.Millisecond
	// stallMargin keeps a busy machine's ordinary delays from slowing a transfer under a bandwidth cap.
	stallMargin = 100 * time.Millisecond
)

// DesiredState is what a node is asked to fetch and seed.
type DesiredState struct {
	// Members is the whole fleet on an origin. A worker needs only scheduler.MaxRemoteWorkerCount workers of each other site.
	// The service keeps the slice, so the caller must not modify it.
	Members []core.Member
	// RemovalsRevoke means that the removal of a node revokes its certificate, as it does from cluster version 6 on.
	// Only then does a worker serve the workers that Members may omit.
	RemovalsRevoke bool
	// Digests are the versions, the most urgent first. Zero and repeated digests are ignored.
	Digests []core.Digest
	// Upcoming are the versions that may become desired, the likeliest first.
	Upcoming []core.Digest
	// ExpectedBytes is the size of the newest version, or 0 if it is unknown.
	ExpectedBytes int64
	// SiteBandwidthLimit caps the rate at which each site takes in versions; 0 means no cap.
	SiteBandwidthLimit units.Bandwidth
}

// Service fetches the desired versions into a store, and serves them to peers.
// Its methods are safe for concurrent use.
type Service struct {
	config  Config
	name    core.NodeName
	site    core.SiteName
	role    core.Role
	store   *store.Store
	coder   *blockcoder.Coder
	dialer  *transport.Dialer
	logger  *slog.Logger
	metrics *metrics
	// startTime is the origin of the scheduler's clock.
	startTime time.Time
	// clock keeps this process's own stalls out of the scheduler's timeouts. Run ticks it.
	clock starvation.Clock
	// tickRequested makes Run tick at once.
	tickRequested wakeup.Signal
	tasks         sync.WaitGroup
	// decoderSlots has an element for each block that is being decoded.
	decoderSlots chan struct{}
	bases        atomic.Pointer[[]core.Digest]
	// members is the nodes that may fetch. It is nil before the first desired state.
	members atomic.Pointer[[]core.Member]
	// stateChanged announces latestState to prefetchManifests, which replaces prefetched.
	stateChanged wakeup.Signal
	latestState  atomic.Pointer[DesiredState]
	prefetched   atomic.Pointer[map[core.Digest]*manifest.Manifest]
	// blocksBeingWritten is a set of storedBlock.
	blocksBeingWritten sync.Map

	// mutex guards the fields below. It is never held during I/O.
	mutex     sync.Mutex
	scheduler *scheduler.Scheduler
	budget    connectionBudget
	// nextState is the desired state that Run has not applied yet, or nil.
	nextState        *DesiredState
	digests          []core.Digest
	versions         map[scheduler.VersionKey]*version
	sources          map[core.NodeName]*source
	subscribers      map[scheduler.SubscriberID]*outbox
	lastSubscriberID scheduler.SubscriberID
	// startTask runs a goroutine until it is cancelled or Run ends. It is nil before Run.
	startTask func(task func(context.Context)) context.CancelFunc
}

// NewService returns the service of n and registers its protocol, so it must be
// called before n.Serve.
func NewService(n *node.Node, versionStore *store.Store, config Config) *Service {
	self := core.Member{Name: n.Identity.Name, Role: n.Identity.Role, Site: n.Identity.Site}
	s := &Service{
		config:        config,
		budget:        connectionBudget{config: config},
		name:          self.Name,
		site:          self.Site,
		role:          self.Role,
		store:         versionStore,
		decoderSlots:  make(chan struct{}, blockcoder.GetConcurrency()),
		dialer:        n.Dialer,
		logger:        n.Logger.With("component", "relay"),
		metrics:       newMetrics(n.Metrics),
		startTime:     time.Now(),
		tickRequested: wakeup.NewSignal(),
		stateChanged:  wakeup.NewSignal(),
		scheduler:     scheduler.New(self, scheduler.Options{Seed: uint64(n.Incarnation), PipelineDuration: config.PipelineDuration}),
		versions:      map[scheduler.VersionKey]*version{},
		sources:       map[core.NodeName]*source{},
		subscribers:   map[scheduler.SubscriberID]*outbox{},
	}
	s.coder = blockcoder.New(versionStore, blockcoder.Options{CacheBytes: int64(config.CodedCacheBytes), CacheIdleTimeout: config.CodedCacheTimeout, Metrics: n.Metrics})
	s.bases.Store(new([]core.Digest))
	s.prefetched.Store(new(map[core.Digest]*manifest.Manifest))
	n.Server.HandleProtocol(protocolName, []core.Role{core.RoleWorker, core.RoleOrigin}, s.serveSubscriber)
	return s
}

// SetDesiredState replaces the desired state. It does not block.
// A node that is not among state.Members fetches nothing, and no member serves it.
func (s *Service) SetDesiredState(state DesiredState) {
	state.Digests = slices.Clone(state.Digests)
	s.members.Store(new(state.Members))
	if !s.isRegistered(s.name) {
		state.Members = []core.Member{{Name: s.name, Role: s.role, Site: s.site}}
	}
	s.latestState.Store(&state)
	s.stateChanged.Notify()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.nextState = &state
	s.tickRequested.Notify()
}

// isRegistered is true for every name before the first desired state. It is fast for members that are sorted by name.
func (s *Service) isRegistered(name core.NodeName) bool {
	members := s.members.Load()
	if members == nil {
		return true
	}
	_, found := slices.BinarySearchFunc(*members, name, func(member core.Member, name core.NodeName) int { return cmp.Compare(member.Name, name) })
	return found || slices.ContainsFunc(*members, func(member core.Member) bool { return member.Name == name })
}

// mayFetch is isRegistered, but also true for another site's worker that may be among those that this worker's members omit.
// Such a worker connects once the first ones of its site are all lost. While it is refused, it fetches from the origins.
func (s *Service) mayFetch(peer pki.Identity) bool {
	if s.isRegistered(peer.Name) {
		return true
	}
	if state := s.latestState.Load(); state == nil || !state.RemovalsRevoke {
		return false
	}
	knownCount := 0
	for _, member := range *s.members.Load() {
		if member.Role == core.RoleWorker && member.Site == peer.Site {
			knownCount++
		}
	}
	return s.role == core.RoleWorker && peer.Role == core.RoleWorker && peer.Site != s.site && knownCount >= scheduler.MaxRemoteWorkerCount
}

// Run transfers versions until ctx ends, and then returns nil.
func (s *Service) Run(ctx context.Context) error {
	defer s.tasks.Wait()
	s.update(func(time.Duration) {
		s.startTask = func(task func(context.Context)) context.CancelFunc {
			taskContext, cancel := context.WithCancel(ctx)
			s.tasks.Go(func() {
				defer cancel()
				task(taskContext)
			})
			return cancel
		}
	})
	s.tasks.Go(func() { s.releaseIdleMemory(ctx) })
	s.tasks.Go(func() { s.coder.Run(ctx) })
	s.tasks.Go(func() { s.prefetchManifests(ctx) })
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-timer.C:
		case <-s.tickRequested:
		}
		var delay time.Duration
		s.update(func(now time.Duration) { delay = s.tick(now) })
		timer.Reset(delay)
		s.clock.Tick(delay + stallMargin)
	}
}

// tick does the periodic work, and returns the time until the next tick.
func (s *Service) tick(now time.Duration) time.Duration {
	if state := s.nextState; state != nil {
		s.nextState, s.digests = nil, state.Digests
		s.scheduler.SetDesiredState(now, scheduler.DesiredState{
			Members:            state.Members,
			Versions:           s.replaceVersions(now, state.Digests),
			ExpectedBytes:      state.ExpectedBytes,
			SiteBytesPerSecond: float64(state.SiteBandwidthLimit),
		})
	}
	for _, v := range s.versions {
		s.pollStore(now, v)
		if prefetched := (*s.prefetched.Load())[v.digest]; prefetched != nil {
			s.setManifest(now, prefetched)
		}
	}
	s.stageInOrder(now)
	s.refreshBases()
	s.scheduler.Tick(now)
	for _, src := range s.sources {
		src.tick(now)
		src.addConnections(now)
	}
	if s.scheduler.IsActive() {
		return scheduler.TickInterval
	}
	return idleTickInterval
}

// update calls change with the mutex held, and then carries out the scheduler's effects.
func (s *Service) update(change func(now time.Duration)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.clock.Now().Sub(s.startTime)
	change(now)
	for _, effect := range s.scheduler.TakeEffects() {
		switch effect.Kind {
		case scheduler.EffectConnect:
			s.sources[effect.Source.Name] = s.startSource(*effect.Source, effect.Path)
		case scheduler.EffectDisconnect:
			s.sources[effect.Source.Name].stop()
			delete(s.sources, effect.Source.Name)
		case scheduler.EffectSendToSource:
			s.sources[effect.Source.Name].sendMessage(now, effect)
		case scheduler.EffectSendToSubscriber:
			s.subscribers[effect.Subscriber].enqueueMessage(effect.Message)
		}
	}
}
