package worker

import (
	"container/list"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/memorybudget"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/net/streamlink"
	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/pace"
	"github.com/gulmora/gulmora/internal/worker/promptload"
	"github.com/gulmora/gulmora/internal/worker/slotcredit"
)

type streamKey struct {
	session  *streamlink.Session
	streamID streamlink.StreamID
}

// loadedInstance is an instance that accepts streams.
type loadedInstance struct {
	engine.Instance
	digest      core.Digest
	streamCount int
	// awaitsIdle means that streamTable.changed is notified when streamCount falls to 0.
	awaitsIdle bool
	crashState
}

// streamTable owns the worker's slots, which all versions share.
type streamTable struct {
	slotCount   int
	publishLoad func(streamCount, preemptibleCount int)
	// publishSuspects sends updates, which may be nil, to the site's routers.
	publishSuspects func(updates *workerv1.SuspectUpdates)
	// publishPace sends a result of paceMeter, which may be nil.
	publishPace func(measured *workerv1.Pace)
	paceMeter   pace.Meter
	prompts     *promptload.Tracker
	memory      *memorybudget.Budget
	// changed is notified when shutdown begins, and when an instance that awaits it becomes idle.
	changed      wakeup.Signal
	metrics      *metrics
	logger       *slog.Logger
	logsRequests bool

	mutex     sync.Mutex
	instances map[core.Digest]*loadedInstance
	// Each open stream occupies one slot, and leaves only by releaseLocked.
	open map[streamKey]*stream
	// heldCount counts the streams that are no longer open, and that still occupy a slot of their engine.
	heldCount int
	// preemptible has the open streams of low priority. The last is preempted first.
	// Those whose engine may ignore a cancellation are in heldPreemptible instead.
	preemptible, heldPreemptible list.List
	// holdEndedAt is the latest result of a request that held its slot.
	holdEndedAt time.Time
	// streamedCount counts the open streams that are not unstreamed requests.
	streamedCount int
	shuttingDown  bool
	// lagProbedAt is the latest effect of expediteDrainLocked.
	lagProbedAt time.Time
	slotDivision
}

func newStreamTable(config Config, publishLoad func(int, int), changed wakeup.Signal, metrics *metrics, logger *slog.Logger) *streamTable {
	return &streamTable{
		slotCount: config.SlotCount, memory: memorybudget.New(config.RequestMemory), publishLoad: publishLoad, changed: changed, metrics: metrics, logger: logger, logsRequests: config.LogsRequests,
		instances: map[core.Digest]*loadedInstance{}, open: map[streamKey]*stream{}, publishSuspects: func(*workerv1.SuspectUpdates) {},
		publishPace: func(*workerv1.Pace) {}, prompts: promptload.NewTracker(),
		slotDivision: slotDivision{ledger: slotcredit.NewLedger[*streamlink.Session](config.SlotCount)},
	}
}

func (t *streamTable) addInstance(digest core.Digest, instance engine.Instance) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	added := &loadedInstance{Instance: instance, digest: digest}
	added.monitor, _ = instance.(silenceMonitor)
	t.instances[digest] = added
	t.prompts.AddVersion(digest, engine.GetCapacity(instance))
}

// removeIdleInstance removes the instance of digest unless it has streams, and
// reports whether it did.
func (t *streamTable) removeIdleInstance(digest core.Digest) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.instances[digest].streamCount > 0 {
		t.instances[digest].awaitsIdle = true
		return false
	}
	delete(t.instances, digest)
	t.prompts.RemoveVersion(digest)
	return true
}

// abortInstance removes the instance of digest, whose engine has failed, and fails its streams.
func (t *streamTable) abortInstance(digest core.Digest) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.shuttingDown {
		t.publishSuspects(t.instances[digest].encodeStall(workerv1.SuspectUpdate_KIND_HUNG))
	}
	t.removeInstanceLocked(digest, &workerv1.End{ErrorCode: workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED, ErrorMessage: "the engine stopped", HasCrashed: true})
}

// stopInstance removes the instance of digest, whose engine has not failed, and returns its streams to their routers.
func (t *streamTable) stopInstance(digest core.Digest) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeInstanceLocked(digest, streamlink.NewFailure(workerv1.ErrorCode_ERROR_CODE_UNAVAILABLE, "the worker stopped the engine"))
}

func (t *streamTable) removeInstanceLocked(digest core.Digest, end *workerv1.End) {
	for _, open := range t.open {
		if open.instance == t.instances[digest] {
			t.releaseLocked(open, proto.CloneOf(end))
			open.Flush()
		}
	}
	delete(t.instances, digest)
	t.prompts.RemoveVersion(digest)
}

// startStream refuses request if routerError, a reason to serve none of its router's, is not nil.
func (t *streamTable) startStream(key streamKey, request *workerv1.Request, routerError error) {
	if t.logsRequests {
		t.logger.Info("request record", "request_id", request.GetRequestId())
	}
	pending := &admission{streamKey: key, request: request, candidate: newCrashCandidate(request), memory: t.memory.NewReservation(request.KeyHash, core.Priority(request.Priority))}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.startWaitingLocked()
	t.ledger.RecordRequest(key.session)
	if t.open[key] != nil || t.isWaitingLocked(key) {
		t.cancelStreamLocked(key)
		t.refuseLocked(pending, streamlink.NewFailure(workerv1.ErrorCode_ERROR_CODE_INVALID_REQUEST, "the stream ID was reused"))
		return
	}
	instance, refusal := t.selectInstanceLocked(pending)
	hasSlot := t.hasSlotLocked(request)
	switch {
	case routerError != nil:
		refusal = streamlink.NewFailure(workerv1.ErrorCode_ERROR_CODE_UNAVAILABLE, routerError.Error())
	case refusal != nil:
	case !hasSlot && !t.mayWaitLocked(pending):
		refusal = t.newCapacityRefusal()
	default:
		refusal = pending.reserveMemory()
	}
	switch {
	case refusal != nil:
		t.refuseLocked(pending, refusal)
	case hasSlot:
		t.openStreamLocked(pending, instance)
	default:
		t.waitForSlotLocked(pending)
	}
}

func (t *streamTable) refuseLocked(refused *admission, refusal *workerv1.End) {
	refused.memory.Release()
	t.metrics.countStream(refusal)
	t.divideSlotsLocked(false)
	refused.session.SendEnd(refused.streamID, refusal)
	refused.session.Flush()
}

// openStreamLocked requires hasSlotLocked.
func (t *streamTable) openStreamLocked(admitted *admission, instance *loadedInstance) {
	t.preemptIfFullLocked()
	key, request, candidate := admitted.streamKey, admitted.request, admitted.candidate
	ctx, cancel := context.WithCancel(context.Background())
	started := &stream{streamKey: key, table: t, instance: instance, candidate: candidate, cancel: cancel, isStreamed: request.IsStreamed, bodySize: len(request.Body), memory: admitted.memory}
	if core.Priority(request.Priority) == core.PriorityLow {
		started.preemptibleElement = t.addPreemptibleLocked(started, request)
	}
	t.paceMeter.StartRequest(time.Now(), &started.paceState, started.bodySize, started.isStreamed)
	started.prompt = t.prompts.StartRequest(key.session, instance.digest, request)
	instance.addTrial(candidate)
	t.open[key] = started
	instance.streamCount++
	if started.isStreamed {
		t.streamedCount++
	}
	t.preemptForKVMemoryLocked(started)
	t.publishLoadLocked()
	if request.IsMigration {
		started.Flush() // Its router may be waiting for the credit.
	}
	ctx = engine.WithSlotHolder(ctx, started.holdSlot)
	if checker, hasHealthCheck := instance.Instance.(healthChecker); hasHealthCheck && candidate.isTrial() {
		candidate.awaitsHealthCheck = true
		go t.startTrialIfHealthy(ctx, checker, started, request)
	} else {
		instance.StartStream(ctx, request, started)
	}
}

// selectInstanceLocked returns the instance for pending, or the refusal.
func (t *streamTable) selectInstanceLocked(pending *admission) (*loadedInstance, *workerv1.End) {
	request, candidate := pending.request, pending.candidate
	digest, err := core.DigestFromBytes(request.Digest)
	switch instance := t.instances[digest]; {
	case err != nil || request.Epoch == 0:
		return nil, streamlink.NewFailure(workerv1.ErrorCode_ERROR_CODE_INVALID_REQUEST, "the request needs an epoch and a digest")
	case t.shuttingDown:
		return nil, streamlink.NewFailure(workerv1.ErrorCode_ERROR_CODE_UNAVAILABLE, errShuttingDown.Error())
	case instance == nil:
		return nil, streamlink.NewFailure(workerv1.ErrorCode_ERROR_CODE_NOT_LOADED,
			fmt.Sprintf("digest %s of epoch %d is not loaded", digest.Short(), request.Epoch))
	case candidate.isTrial() && !t.canStartTrialLocked(instance, candidate, request.NeedsIsolation):
		return nil, streamlink.NewFailure(workerv1.ErrorCode_ERROR_CODE_NO_CAPACITY, "another request is in isolation")
	default:
		return instance, nil
	}
}

func (t *streamTable) cancelStream(key streamKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.cancelStreamLocked(key)
}

func (t *streamTable) cancelStreamLocked(key streamKey) {
	t.cancelWaitingLocked(key)
	if open := t.open[key]; open != nil {
		t.releaseLocked(open, nil)
	}
}

// removeSession cancels the session's streams and its claim.
func (t *streamTable) removeSession(session *streamlink.Session) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.ledger.RemoveRouter(session)
	t.prompts.RemoveRouter(session)
	t.divideSlotsLocked(true)
	for _, pending := range slices.Clone(t.waiting) {
		if pending.session == session {
			t.cancelWaitingLocked(pending.streamKey)
		}
	}
	for key, open := range t.open {
		if key.session == session {
			t.releaseLocked(open, nil)
		}
	}
}

// releaseLocked frees the slot of released and queues end, which is nil for a
// cancellation. It reports false if the stream was released before.
func (t *streamTable) releaseLocked(released *stream, end *workerv1.End) bool {
	if t.open[released.streamKey] != released {
		return false
	}
	var endDelay time.Duration
	// The signal that stops a worker often reaches its engines too.
	if end.GetHasCrashed() && !t.shuttingDown {
		endDelay = t.attributeCrashLocked(released, end)
	}
	released.instance.recordRequestEnd(released.candidate, end == nil)
	t.publishPace(t.paceMeter.EndRequest(time.Now(), &released.paceState, end))
	t.prompts.EndRequest(released.prompt, end)
	delete(t.open, released.streamKey)
	if released.holdCount > 0 {
		t.heldCount++
	}
	if released.isStreamed {
		t.streamedCount--
	}
	released.memory.Release()
	t.removePreemptibleLocked(released)
	if released.instance.streamCount--; released.instance.awaitsIdle && released.instance.streamCount == 0 {
		released.instance.awaitsIdle = false
		t.changed.Notify()
	}
	released.cancel()
	t.publishLoadLocked()
	t.metrics.countStream(end)
	switch {
	case endDelay > 0:
		time.AfterFunc(endDelay, func() {
			released.session.SendEnd(released.streamID, end)
			released.Flush()
		})
	case end != nil:
		released.session.SendEnd(released.streamID, end)
	case released.instance.isSaturated:
		// The client's retry must not precede the stall's suspects.
		t.publishSuspects(t.reviewStallLocked(released.instance))
	}
	return true
}

func (t *streamTable) publishLoadLocked() {
	t.publishLoad(t.countOccupiedLocked(), t.countPreemptibleLocked())
	t.divideSlotsLocked(false)
	t.metrics.openStreams.Set(float64(len(t.open)))
	if t.canStartWaitingLocked() {
		go t.startWaiting()
	}
}

func (t *streamTable) countOccupiedLocked() int { return len(t.open) + t.heldCount }

func (t *streamTable) countOpen() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.open)
}

// measurePrompts returns the sum and the maximum of the open streams' bodies, in bytes.
func (t *streamTable) measurePrompts() (totalSize, largestSize int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, open := range t.open {
		totalSize, largestSize = totalSize+int64(open.bodySize), max(largestSize, int64(open.bodySize))
	}
	return totalSize, largestSize
}

func (t *streamTable) beginShutdown() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.shuttingDown = true
	t.changed.Notify()
}

func (t *streamTable) isShuttingDown() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.shuttingDown
}

// stream implements engine.Sink.
type stream struct {
	streamKey
	table      *streamTable
	instance   *loadedInstance
	candidate  *crashCandidate
	cancel     context.CancelFunc
	isStreamed bool
	bodySize   int
	paceState  pace.Request
	prompt     *promptload.Request
	// heldOutputSize and hasOutput are as of the latest output, and belong to the engine's goroutine.
	heldOutputSize int
	hasOutput      bool
	isUnresumable  atomic.Bool
	// table.mutex guards holdCount, memory and preemptibleElement, which is nil unless the stream is open and has low priority.
	holdCount          int
	memory             memorybudget.Reservation
	preemptibleElement *list.Element
}

// holdSlot is that of engine.WithSlotHolder.
func (s *stream) holdSlot() (release func()) {
	addHold := func(delta int) {
		s.table.mutex.Lock()
		defer s.table.mutex.Unlock()
		previousCount := s.holdCount
		if s.holdCount += delta; delta < 0 {
			s.table.holdEndedAt = time.Now()
		}
		if s.table.open[s.streamKey] != s {
			s.table.heldCount += min(s.holdCount, 1) - min(previousCount, 1)
		} else if s.preemptibleElement != nil && previousCount == 0 {
			s.table.removePreemptibleLocked(s)
			s.preemptibleElement = s.table.heldPreemptible.PushBack(s)
		}
		s.table.publishLoadLocked()
	}
	addHold(1)
	return func() { addHold(-1) }
}

func (s *stream) WriteOutput(output openaiwire.Output) {
	s.recordResumability(output.Kind)
	s.reserveHeldOutput(s.session.SendOutput(s.streamID, output))
	if tokenCount := output.CountNewTokens(); tokenCount > 0 {
		s.candidate.tokenCount.Add(int64(tokenCount))
		s.table.metrics.tokens.Add(float64(tokenCount))
		s.table.prompts.RecordTokens(s.prompt, tokenCount)
		s.table.publishPace(s.table.paceMeter.RecordTokens(time.Now(), &s.paceState, tokenCount))
	}
}

func (s *stream) End(end *workerv1.End) {
	if !s.isStreamed {
		s.table.metrics.tokens.Add(float64(end.CompletionTokenCount))
	}
	if s.heldOutputSize > 0 && end.ErrorCode == workerv1.ErrorCode_ERROR_CODE_UNSPECIFIED {
		s.endAfterHeldOutput(end)
	} else {
		s.releaseSlot(end)
	}
}

func (s *stream) releaseSlot(end *workerv1.End) {
	s.table.mutex.Lock()
	wasOpen := s.table.releaseLocked(s, end)
	s.table.mutex.Unlock()
	if wasOpen && end.ErrorCode == workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED {
		s.table.logger.Warn("stream failed", "request_id", s.candidate.requestID, "error", end.ErrorMessage)
	}
}

func (s *stream) Flush() { s.session.Flush() }
