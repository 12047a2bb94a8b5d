package dispatch

import (
	"slices"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/routerv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/streamlink"
	"github.com/gulmora/gulmora/internal/router/balance"
	"github.com/gulmora/gulmora/internal/router/prefill"
	"github.com/gulmora/gulmora/internal/router/spill"
	"github.com/gulmora/gulmora/internal/router/waitqueue"
)

const (
	// isolationRetryInterval is the least time between two requests that need isolation to one upstream.
	isolationRetryInterval = 50 * time.Millisecond
	// relayWorkerCount workers pass each suspect's update to the site's other routers.
	relayWorkerCount = 3
)

type queueEntry = waitqueue.Entry[*Stream]

// scheduler gives out the slots of the upstreams, in the order of the wait queue.
// It never reads or locks a Stream. Its methods lock it, unless their names end in Locked.
type scheduler struct {
	// drainsChanged wakes the drainer, workersChanged the monitor, and claimsChanged publishClaims.
	streamQueued, drainsChanged, workersChanged, claimsChanged wakeup.Signal
	// region is the one whose requests the router accepts.
	region atomicRegion

	mutex        sync.Mutex
	desired      *controlv1.DesiredState
	workers      workerPool
	peers        peerPool
	queue        *waitqueue.Queue[*Stream]
	lastStreamID streamlink.StreamID
	// routerCount is the routers in the registry of desired.
	routerCount int
	// isDrainingStreams means that the latest listDrainSources found streams of this router.
	isDrainingStreams bool
	// drainDemands is what the leading drains claim of each worker that has their version ready.
	drainDemands map[core.Digest]waitqueue.Demand
}

func newScheduler(config Config, metrics *metrics, meter *prefill.Meter) *scheduler {
	return &scheduler{
		streamQueued:   wakeup.NewSignal(),
		claimsChanged:  wakeup.NewSignal(),
		drainsChanged:  wakeup.NewSignal(),
		workersChanged: wakeup.NewSignal(),
		workers:        workerPool{config: config, metrics: metrics, prefill: meter, restarts: restartTracker{}, receivedBytes: map[string]int64{}},
		peers:          peerPool{linksChanged: wakeup.NewSignal()},
		queue:          waitqueue.New[*Stream](waitqueue.Limits{Length: config.QueueLimit, Timeout: config.QueueTimeout, RolloutTimeout: config.RolloutQueueTimeout}),
	}
}

func (s *scheduler) getDesiredState() *controlv1.DesiredState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.desired
}

func (s *scheduler) applyDesiredState(desired *controlv1.DesiredState) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.desired == nil || desired.GetRegistry().GetLogIndex() != s.desired.GetRegistry().GetLogIndex() {
		s.routerCount = len(controlapi.ListMembers(desired.GetRegistry(), core.RoleRouter))
		s.peers.linksChanged.Notify()
	}
	if s.desired.GetEpoch() != 0 && s.desired.GetEpoch() != desired.GetEpoch() {
		// An urgent cutover may have ended before this router learned of it.
		s.queue.SetRolloutActive(true, time.Now())
	}
	s.desired, s.workers.areDrainsAssigned = desired, len(desired.GetAssignments()) > 0
	s.updateRolloutWindowLocked(time.Now())
	s.drainsChanged.Notify()
	for _, connected := range s.workers.members {
		connected.applyRegistry(desired.GetRegistry())
	}
	for _, connected := range s.peers.members {
		connected.applyRegistry(desired.GetRegistry())
	}
}

func (s *scheduler) updateRolloutWindowLocked(now time.Time) {
	s.queue.SetRolloutActive(isRolloutLimitingCapacity(s.desired, &s.workers, now), now)
}

// checkUpstreams does the periodic work, and returns the links of silent peers.
func (s *scheduler) checkUpstreams(now time.Time, hasLease bool) (silent []*upstream) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.updateRolloutWindowLocked(now)
	if s.peers.selection.checkPeers(s.peers.members, hasLease, now) {
		s.peers.linksChanged.Notify()
	}
	isWaiting := s.queue.IsRolloutLimitingCapacity(now) && s.queue.CountAboveLowPriority() > 0
	return s.peers.probePeers(now, isWaiting || s.isDrainingStreams)
}

func (s *scheduler) addWorker(added *worker) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.workers.addWorker(added)
	added.applyRegistry(s.desired.GetRegistry())
}

func (s *scheduler) removeWorker(removed *worker) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.workers.removeWorker(removed)
}

func (s *scheduler) applyWorkerStatus(sender *worker, status workerStatus) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.workers.applyStatus(sender, status, time.Now())
	s.drainsChanged.Notify()
	s.workersChanged.Notify()
}

func (s *scheduler) addPeerLink(added *upstream, index int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.peers.addLink(added, index, s.desired.GetRegistry(), time.Now())
}

func (s *scheduler) removePeerLink(removed *upstream) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.peers.removeLink(removed)
}

func (s *scheduler) applyPeerCapacity(sender *upstream, capacity *routerv1.Capacity) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sender.spillLink.RecordCapacity(time.Now(), capacity)
}

// assignSlot prefers a healthy worker that is not saturated, then a peer, then any worker that can serve request, a saturated peer, and then the queue of a peer or a relay.
// It returns the zero attempt if there is none, or if a queued stream precedes position and request may not overtake it. Otherwise it dequeues entry.
func (s *scheduler) assignSlot(request *slotRequest, entry *queueEntry, position waitqueue.Position) attempt {
	if request.isMigration {
		return s.assignMigrationSlot(request)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if assigned := s.assignShortPromptSlotLocked(request, entry, position.Key); assigned.upstream != nil || s.queue.HasPredecessor(entry, position) {
		return assigned
	}
	if s.queue.HasRegionalPredecessor(entry, position) {
		request.awaitedRegion = s.region.getRegion()
	}
	request.waitsForPrefill = request.purpose == spill.PurposeStart && s.queue.IsShortagePlanned(request.digest, request.now)
	if request.waitsForPrefill && s.workers.isPeerRetryDelayed(request) {
		request.mayUsePeer = false
	}
	// No request may time out beside a free slot because of an estimate.
	request.waitsForPrefill = request.waitsForPrefill && request.now.Sub(position.StartedAt) < s.queue.GetTimeout(request.now)/2
	chosen := s.choosePreferredLocked(request)
	if request.isPaused && chosen.upstream == nil {
		return attempt{}
	}
	if chosen.upstream == nil && !chosen.isBusy {
		chosen = s.workers.chooseLastResort(request)
	}
	if chosen.upstream == nil && request.purpose == spill.PurposeStart && !request.waitsForPrefill {
		chosen = placement{upstream: s.peers.choosePeer(request, spill.PurposeLastResort)}
	}
	if chosen.upstream == nil && entry.IsQueued() {
		chosen = placement{upstream: s.peers.chooseShorterQueue(request, request.now.Sub(position.StartedAt)), isTransfer: true}
	}
	mayUseRelay := request.mayUseRelay && request.now.Sub(request.peerRefusedAt) >= peerRetryDelay
	if chosen.upstream == nil && mayUseRelay && !s.hasUpstreamLocked(request.digest, request.region, request.now) {
		chosen = placement{upstream: s.peers.chooseRelay(request), isRelayed: true}
	}
	if chosen.upstream != nil {
		s.queue.Remove(entry, request.now)
	}
	return s.reserveSlotLocked(request, chosen)
}

// assignMigrationSlot returns the zero attempt unless a slot is free that no queued stream needs, or request precedes the queue.
// A stream that comes from another site also yields to this site's drains.
func (s *scheduler) assignMigrationSlot(request *slotRequest) attempt {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	precedesQueue := request.precedesQueue
	if request.isPeerMigration {
		var slotCount int
		if slotCount, precedesQueue = s.workers.countPeerMigrationSlots(request.digest, request.now); slotCount <= 0 {
			return attempt{}
		}
		if precedesQueue = precedesQueue && request.purpose == spill.PurposeMigration; precedesQueue {
			request.rank = waitqueue.RankLeadingDrain
		}
	}
	if s.queue.IsSlotAwaited(request.digest) && !precedesQueue {
		return attempt{}
	}
	return s.reserveSlotLocked(request, s.choosePreferredLocked(request))
}

func (s *scheduler) choosePreferredLocked(request *slotRequest) placement {
	chosen := s.workers.chooseHealthyWorker(request)
	if chosen.upstream != nil && (!chosen.isSaturated || request.purpose != spill.PurposeStart) {
		return chosen
	}
	if request.isPaused {
		return placement{}
	}
	if peer := s.peers.choosePeer(request, request.purpose); peer != nil {
		return placement{upstream: peer}
	}
	return chosen
}

func (s *scheduler) reserveSlot(request *slotRequest, chosen *upstream) attempt {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.reserveSlotLocked(request, placement{upstream: chosen})
}

// reserveSlotLocked returns the zero attempt if chosen has no upstream.
func (s *scheduler) reserveSlotLocked(request *slotRequest, chosen placement) attempt {
	target := chosen.upstream
	if target == nil {
		return attempt{}
	}
	previousAt := target.assignedAt
	s.lastStreamID, target.assignedAt = s.lastStreamID+1, request.now
	target.addStream(s.lastStreamID, request.stream)
	if request.needsIsolation {
		target.nextIsolationAt = request.now.Add(isolationRetryInterval)
	}
	reserved := attempt{id: s.lastStreamID, upstream: target, onlyIfResumable: chosen.onlyIfResumable, isTransfer: chosen.isTransfer, isRelayed: chosen.isRelayed}
	request.cachedSize = chosen.cachedSize
	if !target.isPeer() && request.prefillByteCount > 0 {
		reserved.prefillByteCount = int32(max(request.prefillByteCount-chosen.cachedSize, 1))
		request.backlog = prefill.Backlog{PromptCount: chosen.backlogCount, ByteCount: chosen.backlogSize, NewestAge: min(request.now.Sub(previousAt), request.now.Sub(chosen.backlogGrewAt))}
		target.prefillCount.Add(1)
		target.prefillByteCount.Add(int64(reserved.prefillByteCount))
	}
	return reserved
}

// enqueue is waitqueue.Queue.Put.
func (s *scheduler) enqueue(stream *Stream, entry *queueEntry, position waitqueue.Position) (isQueued bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.streamQueued.Notify()
	return s.queue.Put(entry, stream, position, time.Now())
}

// dequeue requires the mutex of entry's stream.
func (s *scheduler) dequeue(entry *queueEntry) {
	if entry.IsQueued() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.queue.Remove(entry, time.Now())
	}
}

func (s *scheduler) getQueueTimeout(now time.Time) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.queue.GetTimeout(now)
}

// getResumptionTimeout returns the queue's timeout if waiting for a slot for digest can help, and otherwise 0.
func (s *scheduler) getResumptionTimeout(digest core.Digest, region core.RegionName, now time.Time) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.hasUpstreamLocked(digest, region, now) {
		return 0
	}
	return s.queue.GetTimeout(now)
}

func (s *scheduler) hasLocalVersion(digest core.Digest) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.workers.hasVersion(digest)
}

func (s *scheduler) hasUpstreamLocked(digest core.Digest, region core.RegionName, now time.Time) bool {
	return s.workers.hasVersion(digest) || s.peers.hasVersion(digest, region, now)
}

// canServe reports whether any upstream, full or not, has digest, or a request would wait for a worker that loads it.
func (s *scheduler) canServe(digest core.Digest) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	isLoading := func(listed *worker) bool {
		version := controlapi.FindWorkerVersion(listed.status.GetReport(), digest[:])
		return listed.isAccepting() && controlapi.HasCompleteCopy(version) && version.GetError() == ""
	}
	return s.hasUpstreamLocked(digest, "", now) || s.peers.canRelay(digest, now) || s.queue.IsShortagePlanned(digest, now) && slices.ContainsFunc(s.workers.members, isLoading)
}

// sampleOffer withholds the slots that this router's queue needs.
func (s *scheduler) sampleOffer() spill.Offer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	offer := s.workers.sampleOffer(now)
	offer.Queues = map[core.Digest]spill.QueueState{}
	for digest := range offer.Start {
		if s.queue.IsShortagePlanned(digest, now) {
			offer.Start[digest] = min(offer.Start[digest], int64(s.workers.countPrefillRoom(digest, balance.MaxStartBacklog, now)))
			offer.Queues[digest] = spill.QueueState{SlotCount: s.workers.countReadySlots(digest, now), WaitDuration: s.queue.GetLongestWait(digest, now)}
		}
	}
	offer.Relayed, offer.Region = map[core.Digest]bool{}, s.region.getRegion()
	for _, listed := range s.peers.members {
		for _, digest := range listed.path.ListVersions(now) {
			if _, isLocal := offer.Start[digest]; !isLocal {
				offer.Relayed[digest] = offer.Relayed[digest] || offer.Region != "" && listed.mayReceive(offer.Region)
			}
		}
	}
	for digest := range offer.Migration {
		if s.queue.IsSlotAwaited(digest) {
			if _, precedesQueue := s.workers.countPeerMigrationSlots(digest, now); !precedesQueue {
				offer.Migration[digest] = 0
			}
		}
	}
	for _, spare := range []spill.SpareSlots{offer.Start, offer.Resumption, offer.Idle, offer.LastResort} {
		for digest := range spare {
			if s.queue.IsSlotAwaited(digest) {
				spare[digest] = 0
			}
		}
	}
	return offer
}

// hasDelivered is spill.Link.HasDelivered for a peer's link.
func (s *scheduler) hasDelivered(connection *upstream, sentAt time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return connection.spillLink.HasDelivered(sentAt)
}

// hasPeerAnswered is spill.Path.HasAnsweredSince for the path of a peer's link.
func (s *scheduler) hasPeerAnswered(connection *upstream, since time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return connection.spillLink.GetPath().HasAnsweredSince(since)
}

func (s *scheduler) getLongestRoundTrip() (longest time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, listed := range s.peers.members {
		longest = max(longest, listed.path.ListLinks()[0].GetRoundTrip())
	}
	return longest
}

func (s *scheduler) sendSuspectsToPeers(updates *workerv1.SuspectUpdates) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, listed := range s.peers.members {
		listed.path.ListLinks()[0].Connection.sendSuspects(updates)
	}
}

// sendSuspectUpdate is a suspect.Publisher. The peers of all routers of one site together are the whole fleet, and only workers connect those routers.
func (s *scheduler) sendSuspectUpdate(update *workerv1.SuspectUpdate) (roundTrip time.Duration) {
	roundTrip = s.getLongestRoundTrip() + announcementMargin
	updates := &workerv1.SuspectUpdates{Updates: []*workerv1.SuspectUpdate{update}}
	s.sendSuspectsToPeers(updates)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now, relayCount := time.Now(), 0
	for _, connected := range s.workers.members {
		if relayCount < relayWorkerCount && connected.mayReceive(core.RegionName(update.GetRegion())) && !connected.client.IsSilent(now, connected.silenceTimeout) {
			relayCount++
			connected.sendSuspects(updates)
		}
	}
	if relayCount == 0 {
		canPublish := func(listed *peer) bool {
			return len(listed.path.ListVersions(now)) > 0 && listed.mayReceive(core.RegionName(update.GetRegion()))
		}
		if index := slices.IndexFunc(s.peers.members, canPublish); index >= 0 {
			s.peers.members[index].path.ListLinks()[0].Connection.sendSuspects(&workerv1.SuspectUpdates{Updates: updates.GetUpdates(), NeedsPublication: true})
		}
	}
	if s.routerCount <= 1 {
		return 0
	}
	return roundTrip
}

func (s *scheduler) hasRelayWorker() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.workers.members, func(listed *worker) bool { return !listed.client.IsSilent(time.Now(), listed.silenceTimeout) })
}

// callWithLock returns the result of call, which runs with the scheduler's mutex held.
func callWithLock[Value any](s *scheduler, call func() Value) Value {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return call()
}
