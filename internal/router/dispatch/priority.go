package dispatch

import (
	"maps"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

const (
	// Low priority leaves one in headroomDivisor of each worker's and each site's slots free, so that
	// ordinary variation of the other traffic preempts nothing and can use its cached prompts.
	headroomDivisor = 20
	// maxLowPriorityBacklog is the prefill backlog above which a worker is not idle, whatever its free slots.
	maxLowPriorityBacklog = 50 * time.Millisecond
	// memoryRetryInterval is how long an upstream that lacked the memory for a body gets none as large of the same key.
	memoryRetryInterval = 500 * time.Millisecond
	// A body below minLimitedByteCount costs little to send again.
	minLimitedByteCount = int(units.MiB)
)

// slotView is how a request counts a worker's slots.
type slotView uint8

const (
	// viewFree has the slots without a stream.
	viewFree slotView = iota
	// viewIdle is viewFree less the headroom.
	viewIdle
	// viewPreemptible adds the slots of low-priority streams, which the worker ends to start another.
	viewPreemptible
)

// getOccupiedSlotCount returns the slots that view does not have.
func (w *worker) getOccupiedSlotCount(view slotView) int {
	switch view {
	case viewIdle:
		return w.getLoad() + w.getSlotCount()/headroomDivisor
	case viewPreemptible:
		return max(w.getLoad()-w.getPreemptibleLoad(), 0)
	default:
		return w.getLoad()
	}
}

// getPreemptibleLoad may be too high until the worker's next frame. Each preemption then still raises getLoad.
func (w *worker) getPreemptibleLoad() int { return w.client.PeerPreemptibleLoad() }

// chooseIdleWorker places a low-priority request. None starts while a rollout has workers
// out of service, because its prefill would delay the migrations and the queued requests.
func (p *workerPool) chooseIdleWorker(request *slotRequest, isEligible func(*worker) bool) placement {
	if p.isReloading() || !p.hasIdleSlot(isEligible) {
		return placement{}
	}
	estimate := p.prefill.GetEstimate()
	return p.chooseInView(request, viewIdle, func(candidate *worker) bool {
		load := candidate.promptLoad.getLoad()
		return isEligible(candidate) && candidate.getBacklog(estimate) <= maxLowPriorityBacklog && load.getKVExcess(viewIdle, request.promptSize) == 0
	})
}

// hasIdleSlot applies the headroom to the whole site, because that of a small worker rounds to 0.
func (p *workerPool) hasIdleSlot(isEligible func(*worker) bool) bool {
	var slotCount, load int
	for _, listed := range p.members {
		if isEligible(listed) {
			slotCount, load = slotCount+listed.getSlotCount(), load+listed.getLoad()
		}
	}
	return slotCount-load > slotCount/headroomDivisor
}

func (p *workerPool) isReloading() bool {
	return p.areDrainsAssigned && slices.ContainsFunc(p.members, func(listed *worker) bool {
		return len(listed.status.drainingDigests) > 0 || slices.ContainsFunc(listed.status.GetReport().GetVersions(), isLoading) && len(listed.status.readyDigests) == 0
	})
}

func isLoading(version *controlv1.WorkerVersion) bool {
	return version.GetState() == controlv1.VersionState_VERSION_STATE_LOADING
}

func isLowPriority(request *workerv1.Request) bool {
	return core.Priority(request.GetPriority()) == core.PriorityLow
}

// memoryLimits has an upstream's latest refusal of a body for each key hash. scheduler.mutex guards it.
type memoryLimits map[uint64]memoryLimit

type memoryLimit struct {
	byteCount int
	expiresAt time.Time
}

func (l memoryLimits) excludesRequest(request *slotRequest) bool {
	if request.byteCount < minLimitedByteCount {
		return false
	}
	limit := l[request.keyHash]
	return request.byteCount >= limit.byteCount && request.now.Before(limit.expiresAt)
}

// recordMemoryRefusal keeps queued requests from sending large bodies again at each poll.
func (s *scheduler) recordMemoryRefusal(source *upstream, keyHash uint64, byteCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	maps.DeleteFunc(source.memoryLimits, func(_ uint64, limit memoryLimit) bool { return now.After(limit.expiresAt) })
	source.memoryLimits[keyHash] = memoryLimit{byteCount: byteCount, expiresAt: now.Add(memoryRetryInterval)}
}

// handlePreemption applies the loss of a low-priority stream's slot on source. A request without
// a token is refused, because it could otherwise restart and lose its slot without end.
func (s *Stream) handlePreemption(source *upstream) {
	if s.isFromPeer || s.response.phase != phaseResumable {
		s.fail(failurePreempted)
		return
	}
	s.retry.avoidsDraining = true
	s.retryElsewhere(source, retryPreempted)
}

// preempt ends the attempt of a low-priority stream.
func (s *Stream) preempt() {
	source := s.attempt.upstream
	s.migration.cancel()
	s.attempt.cancel()
	s.state = stateRouting
	s.handlePreemption(source)
}

// getSlotFailure returns the failure of a stream that found no slot in time.
func (s *Stream) getSlotFailure() *Failure {
	switch isPinned := s.response.isPinned(); {
	case isLowPriority(s.request) && isPinned:
		return failurePreempted
	case isLowPriority(s.request):
		return failureNoIdleCapacity
	case isPinned:
		return failureNoResumption
	default:
		return failureNoCapacity
	}
}
