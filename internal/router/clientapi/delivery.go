package clientapi

import (
	"bytes"
	"context"
	"math"
	"net/http"
	"time"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/router/dispatch"
)

// A delivery is the rest of a response that has ended at its engine, and that its client has yet to read.
// It counts against the limits of its key and of the router, and a shutdown waits for it.

// A smaller response than minRefusedSize is worth more than the memory that its refusal would save, until many add up.
const minRefusedSize = 1 << 20

// reserveBody moves the reservation from the request's body to the response's. The first delivery of
// a key always fits, so that no setting of request_memory makes a valid response impossible.
func (r *response) reserveBody(size int) (isReserved bool) {
	if size <= maxUnsentSize {
		return true
	}
	isWithinShare := r.memory.Resize(requestOverhead + units.Bytes(size))
	return isWithinShare || size < minRefusedSize && !r.server.options.RequestMemory.IsOvercommitted() || !r.server.keyLimits.hasDelivery(r.call.key)
}

// endResponse writes last, records the outcome and releases the limits. The last two precede
// a small write, because the client may send its next request at once. failure is nil after success.
func (r *response) endResponse(last []byte, failure *apiError) {
	size := len(last) + r.getBacklogSize()
	isLarge := size > maxUnsentSize
	if isLarge {
		r.beginDelivery(size)
	} else {
		r.memory.Release()
	}
	r.server.keyLimits.closeStream(r.call.key)
	isRecorded := failure != nil || !isLarge
	var written <-chan struct{}
	if isRecorded {
		written = r.server.recordOutcome(r.call, failure)
	}
	if written == nil || isLarge {
		r.writeEnd(last, isLarge, isRecorded)
		return
	}
	// A crash must not lose the usage record of a response that its client has received.
	last = bytes.Clone(last)
	r.server.deferredEndCount.Add(1)
	r.deferredEnd.Go(func() {
		defer r.server.deferredEndCount.Add(-1)
		<-written
		r.writeEnd(last, false, true)
	})
}

func (r *response) writeEnd(last []byte, isLarge, isRecorded bool) {
	r.writer.WriteBody(last, true)
	if !isLarge {
		size := r.getBacklogSize()
		if size == 0 {
			return
		}
		r.beginDelivery(size)
	}
	go r.finishDelivery(isRecorded)
}

// getBacklogSize returns 0 for a closed connection. It may be called concurrently with the other methods.
func (r *response) getBacklogSize() int {
	if size := r.writer.GetBacklogSize(); size < math.MaxInt {
		return size
	}
	return 0
}

func (r *response) beginDelivery(size int) {
	r.memory.Resize(requestOverhead + units.Bytes(size))
	r.server.keyLimits.addDelivery(r)
	r.server.deliveryCount.Add(1)
}

func (r *response) finishDelivery(isRecorded bool) {
	defer r.server.deliveryCount.Add(-1)
	isSent := r.waitUntilSent()
	r.server.keyLimits.removeDelivery(r)
	r.memory.Release()
	switch {
	case isRecorded:
	case isSent:
		r.server.recordOutcome(r.call, nil)
	case r.hasTimedOut():
		r.server.recordOutcome(r.call, r.newWriteTimeoutError())
	case r.server.isClosing.Load():
		r.server.recordOutcome(r.call, newAPIError(http.StatusServiceUnavailable, string(dispatch.CodeShuttingDown), "the router shut down before the client had read the response"))
	default:
		r.server.recordOutcome(r.call, newAPIError(http.StatusBadRequest, string(dispatch.CodeCanceled), "the client closed the connection"))
	}
}

func (r *response) waitUntilSent() (isSent bool) {
	if stream, isHTTP2 := r.writer.(http2Writer); isHTTP2 {
		return stream.WaitUntilClosed()
	}
	r.call.source.WaitForBacklog()
	return !r.call.source.hasWriteFailed.Load()
}

// hasTimedOut reports whether the response was cut because its client read nothing.
func (r *response) hasTimedOut() bool {
	stream, isHTTP2 := r.writer.(http2Writer)
	return r.call.source.hasTimedOut.Load() || isHTTP2 && stream.HasTimedOut()
}

func (r *response) newWriteTimeoutError() *apiError {
	return newAPIError(http.StatusBadRequest, string(dispatch.CodeClientTooSlow), "the client read nothing for %v", r.server.options.Limits.WriteTimeout)
}

// WaitForDeliveries returns once clients have read the responses that have ended, or ctx ends.
// It first lets the ends that wait for their usage records be written, also after ctx has ended.
func (s *Server) WaitForDeliveries(ctx context.Context) {
	for deadline := time.Now().Add(closeTimeout); s.deferredEndCount.Load() > 0 && time.Now().Before(deadline); {
		time.Sleep(closePollInterval)
	}
	for s.deliveryCount.Load() > 0 && ctx.Err() == nil {
		_ = backoff.Sleep(ctx, closePollInterval)
	}
}
