package dispatch

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/routerv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/net/streamlink"
	"github.com/gulmora/gulmora/internal/router/statefeed"
)

// lookupBatchSize is the number of outputs whose streams are looked up together.
const lookupBatchSize = 64

// receiver passes the events of one upstream to their streams. It belongs to the goroutine
// that runs the link, and implements streamlink.Receiver except for HandleState.
type receiver struct {
	services *services
	flusher  *flusher
	upstream *upstream

	// The remaining fields accumulate during one frame.
	receivedAt  time.Time // Zero before the frame's first output.
	tokenCount  int
	undelivered []outputEvent
	flushList   *flushList
}

type outputEvent struct {
	streamID streamlink.StreamID
	output   openaiwire.Output
	// lookUpStreams sets the remaining fields.
	stream   *Stream
	mayMerge bool
}

// visitStream calls visit, with the stream's mutex held, if streamID is the attempt or the migration of a stream.
func visitStream(source *upstream, streamID streamlink.StreamID, visit func(*Stream)) {
	stream := source.findStream(streamID)
	if stream == nil {
		return
	}
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	if stream.attempt.id == streamID || stream.migration.hasTarget(streamID) {
		visit(stream)
	}
}

// visitStreams calls visitStream for each stream of source, oldest first.
func visitStreams(source *upstream, visit func(*Stream)) {
	for _, streamID := range source.listStreamIDs() {
		visitStream(source, streamID, visit)
	}
}

// HandleOutput implements streamlink.Receiver.
func (r *receiver) HandleOutput(streamID streamlink.StreamID, output openaiwire.Output) {
	if r.receivedAt.IsZero() {
		r.receivedAt = time.Now()
	}
	r.undelivered = append(r.undelivered, outputEvent{streamID: streamID, output: output})
	if len(r.undelivered) == lookupBatchSize {
		r.deliverOutputs()
	}
}

// HandleBatchEnd implements streamlink.Receiver.
func (r *receiver) HandleBatchEnd() {
	if r.receivedAt.IsZero() {
		return
	}
	r.deliverOutputs()
	r.flusher.submitList(r.flushList)
	r.services.metrics.tokens.Add(float64(r.tokenCount))
	r.receivedAt, r.tokenCount, r.flushList = time.Time{}, 0, nil
}

// deliverOutputs must precede any other event of a stream, to keep their order.
func (r *receiver) deliverOutputs() {
	events := r.undelivered
	r.lookUpStreams(events)
	for index := range events {
		event := &events[index]
		if event.stream == nil {
			continue
		}
		needsFlush := r.deliverOutput(event)
		if needsFlush {
			r.flushList = r.flusher.appendStream(r.flushList, event.stream)
		}
	}
	clear(events)
	r.undelivered = events[:0]
}

// lookUpStreams reads each stream's first cache line in a short loop, so that the misses overlap.
func (r *receiver) lookUpStreams(events []outputEvent) {
	r.upstream.mutex.Lock()
	for index := range events {
		events[index].stream = r.upstream.streams[events[index].streamID]
	}
	r.upstream.mutex.Unlock()
	isSaturated := r.flusher.isSaturated()
	for index := range events {
		if stream := events[index].stream; stream != nil {
			events[index].mayMerge = !stream.isFromPeer && isSaturated
		}
	}
}

// deliverOutput locks the event's stream, and reports whether the caller must add it to a flush list.
func (r *receiver) deliverOutput(event *outputEvent) (needsFlush bool) {
	stream := event.stream
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	if stream.migration.hasTarget(event.streamID) {
		stream.migration.handleTargetOutput(r.receivedAt)
	}
	if stream.attempt.id != event.streamID {
		return false
	}
	tokenCount := event.output.CountNewTokens()
	r.tokenCount += tokenCount
	if stream.attempt.samplesTokens {
		stream.attempt.sample.ObserveTokens(tokenCount)
	}
	if stream.migration.isBuffering() {
		stream.migration.appendOutput(event.output, r.receivedAt)
	} else {
		stream.forwardOutput(event.output, event.mayMerge)
	}
	if stream.attempt.hasWindow {
		stream.recordWindowUse(event.output)
	}
	switch {
	case tokenCount == 0:
	case stream.state == stateStarting:
		r.services.firstTokens.recordWait(r.receivedAt.Sub(stream.lastProgressAt))
		stream.endPrefill(&stream.attempt, r.receivedAt)
		stream.firstTokenAt, stream.firstTokenCount = r.receivedAt, max(stream.response.tokenCount, uint32(tokenCount))
		stream.state, stream.retry, stream.lastProgressAt = stateStreaming, retryState{}, r.receivedAt
		stream.flush(false)
		return false
	default:
		stream.lastProgressAt = r.receivedAt
	}
	needsFlush, stream.isFlushPending = !stream.isFlushPending, true
	return needsFlush
}

// HandleAccept implements streamlink.Receiver.
func (r *receiver) HandleAccept(streamID streamlink.StreamID, accept *workerv1.Accept) {
	r.deliverOutputs()
	visitStream(r.upstream, streamID, func(stream *Stream) {
		if accept.GetIsRelayNotice() {
			stream.recordRelayNotice(accept)
		} else if !stream.response.isPinned() {
			stream.needsHold, stream.response.label = false, decodeLabel(accept)
			stream.loadEntry.SetVersion(stream.getDigest())
		}
	})
}

// HandleEnd implements streamlink.Receiver.
func (r *receiver) HandleEnd(streamID streamlink.StreamID, end *workerv1.End) {
	r.deliverOutputs()
	visitStream(r.upstream, streamID, func(stream *Stream) {
		if stream.attempt.id == streamID {
			r.observeUnstreamedResponse(stream, end)
			stream.handleEnd(end)
		} else {
			stream.migration.handleTargetEnd(end)
		}
	})
}

// observeUnstreamedResponse records the duration of a successful unstreamed response.
func (r *receiver) observeUnstreamedResponse(stream *Stream, end *workerv1.End) {
	if !stream.request.GetIsStreamed() && stream.state == stateStarting && end.GetErrorCode() == workerv1.ErrorCode_ERROR_CODE_UNSPECIFIED {
		r.services.responses.recordWait(time.Since(stream.lastProgressAt))
	}
}

// HandleSuspects implements streamlink.Receiver.
func (r *receiver) HandleSuspects(updates *workerv1.SuspectUpdates) {
	r.services.applySuspects(updates)
}

// handleClose moves the streams of a closed link, which the scheduler no longer lists.
func (r *receiver) handleClose() {
	visitStreams(r.upstream, func(stream *Stream) {
		if stream.attempt.upstream == r.upstream {
			stream.abandonAttempt(retryConnectionLost)
		} else {
			stream.migration.avoidTarget(r.upstream, time.Now())
		}
	})
}

// workerReceiver is the streamlink.Receiver of a worker's link.
type workerReceiver struct {
	receiver
	worker *worker
	states *statefeed.Subscription
}

// HandleState implements streamlink.Receiver.
func (r *workerReceiver) HandleState(encoded []byte) error {
	status, err := decodeWorkerStatus(encoded, r.worker.member.Name)
	if err != nil {
		return err
	}
	if err := core.CheckBinarySupported(r.worker.member.Name, status.GetClusterVersion()); err != nil {
		return err
	}
	r.upstream.client.EnableReceipts()
	r.states.SetClusterVersion(status.GetClusterVersion())
	if status.acceptsClaims() && r.worker.status.Status == nil { // Only this goroutine writes the status.
		r.upstream.client.SubscribeToPace()
		r.upstream.acceptsWindows.Store(true)
		r.upstream.client.SendClaim(&workerv1.SlotClaim{})
		if r.services.scheduler.region.getRegion() != "" {
			r.upstream.sendSuspects(r.services.suspects.ListUpdates(time.Now())) // The link's first update lacked those of the region.
		}
	}
	r.worker.sampleLoad() // Before the status makes the worker eligible.
	r.services.scheduler.applyWorkerStatus(r.worker, status)
	r.services.lease.NotifyReportChanged()
	return nil
}

// HandleBatchEnd implements streamlink.Receiver.
func (r *workerReceiver) HandleBatchEnd() {
	r.worker.sampleLoad()
	r.receiver.HandleBatchEnd()
}

// HandleSuspects implements streamlink.Receiver. It passes them on to the other sites, of whose routers each one of this site reaches only some.
func (r *workerReceiver) HandleSuspects(updates *workerv1.SuspectUpdates) {
	r.receiver.HandleSuspects(updates)
	r.services.scheduler.sendSuspectsToPeers(updates)
}

// peerReceiver is the streamlink.Receiver of a peer's link.
type peerReceiver struct{ receiver }

// HandleState implements streamlink.Receiver.
func (r *peerReceiver) HandleState(encoded []byte) error {
	capacity := &routerv1.Capacity{}
	err := proto.Unmarshal(encoded, capacity)
	if err != nil {
		return fmt.Errorf("decode peer capacity: %w", err)
	}
	if err := core.CheckBinarySupported(r.upstream.member.Name, capacity.GetClusterVersion()); err != nil {
		return err
	}
	r.upstream.client.EnableCompression()
	r.upstream.client.EnableEndParts()
	r.upstream.client.EnableReceipts()
	r.upstream.acceptsWindows.Store(capacity.GetClusterVersion() >= core.ClusterVersion6)
	if r.upstream.peerRegion.setRegion(core.RegionName(capacity.GetRegion())) && capacity.GetRegion() == string(r.services.scheduler.region.getRegion()) {
		r.upstream.sendSuspects(r.services.suspects.ListUpdates(time.Now())) // The link's first update lacked those of the region.
	}
	r.services.scheduler.applyPeerCapacity(r.upstream, capacity)
	return nil
}
